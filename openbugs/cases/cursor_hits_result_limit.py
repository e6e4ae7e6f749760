"""A cursor that only reads gets RESPONSE_TOO_LARGE, though each of its rows is within the limit."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant(
        "acme", "CREATE TABLE documents(body)", "INSERT INTO documents VALUES (printf('%.*c', 100000, 'x')), (printf('%.*c', 1000000, 'x'))"
    )
    c.must("PATCH", t.path + "/limits", {"result_bytes": 1 << 20})
    query = "SELECT body FROM documents ORDER BY rowid " + ("DESC" if w.control else "ASC")
    body = t.post({"batch": {"steps": [{"stmt": {"sql": query}}]}}, to="cursor").body
    rows = body.count(b'"type":"row"')
    return rows == 2, f"{rows} of 2 rows came, and then {body.splitlines()[-1][:200].decode()}"
