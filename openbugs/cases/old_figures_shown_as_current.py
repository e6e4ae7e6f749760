"""While a tenant's writer can't be reached, `show` gives its last checkpoint's figures as current, and so does the dashboard."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)
    t.do("INSERT INTO t VALUES (1)")
    before = c.show(t)
    if not w.control:
        c.kill(*c.workers[:2])
    shown = c.call("GET", t.path, via=2)
    if not shown.ok or shown.json.keys() - before.keys() or shown.json["state"] != before["state"]:
        return True, f"the answer is marked: {shown}"
    return shown.json["txid"] == before["txid"], f"a tenant at txid {before['txid']} is shown as {shown}"
