"""A keyed call with a time that 0.2.0's Go client sent first gets KEY_REUSED when this client repeats it."""

from rig import Verdict, World
from rig.gotest import go_run

KEY = "invoice-1041-paid"
# What the program beside this file sends for "time" when it is built with 0.2.0's client, byte for byte.
EARLIER = (
    b'{"requests":[{"type":"execute","stmt":{"sql":"INSERT INTO entries VALUES (?)",'
    b'"args":[{"type":"text","value":"2026-03-01T12:00:00Z"}],"want_rows":false}},{"type":"close"}]}'
)


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries(at TEXT)")
    assert t.deliver(EARLIER, key=KEY).good
    got = go_run(__file__, c.workers[0].url, t.token, KEY, "text" if w.control else "time")
    assert got == "ok" or "KEY_REUSED" in got, got
    rows = t.do("SELECT at FROM entries")
    return got == "ok" and len(rows) == 1, f"with {rows} stored, the repeated call got {got}"
