"""After a Commit that meets a conflict, a sql.Conn fails every statement, so the transaction can't run again on it."""

from rig import Verdict, World
from rig.gotest import go_run


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries(amount)")
    c.must("PATCH", t.path + "/limits", {"concurrent": True})
    error = go_run(__file__, f"{c.workers[0].url}/db/acme/?authToken={t.token}", "pool" if w.control else "conn")
    return error == "<nil>", f"the second try ended with {error}"
