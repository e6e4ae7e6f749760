"""The Go client opens a connection for each open transaction, whatever MaxConns says."""

from rig import Verdict, World
from rig.gotest import go_run


def check(w: World) -> Verdict:
    c = w.cluster()
    peak = int(go_run(__file__, c.workers[0].url, c.tenant("acme").token, "SELECT 1" if w.control else "BEGIN TRANSACTION READONLY"))
    return peak <= 12, f"with MaxConns 4, the client had {peak} requests under way to one URL"
