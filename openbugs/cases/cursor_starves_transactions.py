"""An open cursor takes the Go client's reserved connection, so the transaction with the write turn waits for those that wait for it."""

from rig import Verdict, World
from rig.gotest import go_run


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries(amount)")
    committed = go_run(__file__, c.workers[0].url, t.token, "closed" if w.control else "open")
    return committed == "9", f"{committed} of 9 transactions committed in 8 s"
