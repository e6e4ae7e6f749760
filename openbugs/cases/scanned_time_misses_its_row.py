"""A time that database/sql scans into a string is no longer the stored text, so it doesn't find its row."""

from rig import Verdict, World
from rig.gotest import go_run


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries(at TEXT)")
    scanned = go_run(__file__, f"{c.workers[0].url}/db/acme/?authToken={t.token}", "text" if w.control else "time")
    ((stored,),) = t.do("SELECT at FROM entries")
    return scanned == stored, f"{stored} was scanned as {scanned}"
