"""`describe` gives a table's old columns after the same transaction has changed them."""

from rig import Stream, Verdict, World


def check(w: World) -> Verdict:
    s, query = Stream(w.cluster().tenant("acme", "CREATE TABLE entries(id, dollars, note)")), "SELECT * FROM entries"
    s.do("BEGIN IMMEDIATE", "ALTER TABLE entries ADD cents")
    s.do("SELECT 1" if w.control else query)
    s.do("ALTER TABLE entries DROP dollars")
    described = [column["name"] for column in s.send({"type": "describe", "sql": query}).json["results"][0]["response"]["result"]["cols"]]
    return described == ["id", "note", "cents"], f"after dollars was dropped, describe gave {described}"
