"""A drained worker takes tenants over and keeps them, and `node drain` calls it empty."""

import time

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    tenants, drained = [c.tenant(f"t{i}", "CREATE TABLE t(x)", on=None) for i in range(6)], ["worker-0", "worker-1"]
    for name in drained:
        w.must(c, "node", "drain", name)
    if not w.control:
        c.workers[2].kill()
        for t in tenants:
            t.insist("SELECT x FROM t", seconds=5)
        assert c.workers[2].starts()
    time.sleep(2)
    safe = [name for name in drained if w.cli(c, "node", "drain", name).code == 0]
    held = sum(node["open_tenants"] + node["standing_by"] for node in c.must("GET", "/v1/nodes")["nodes"] if node["name"] in safe)
    return not held, f"`node drain` calls {safe} safe to stop, and they write or stand by for {held} tenants"
