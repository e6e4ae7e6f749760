"""restore-cluster restores nothing while one worker is down."""

import time

from rig import Verdict, World


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("place")
    place.mkdir()
    t = old.tenant("acme", "CREATE TABLE t(v)")
    w.must(old, "backup", "run", place)
    old.kill(*old.nodes)
    c = w.plan(workers=4).start()
    if not w.control:
        c.workers[3].kill()
        time.sleep(8)
    restore = w.cli(c, "backup", "restore-cluster", place)
    c.token = restore.out.split()[0]
    shown = c.call("GET", t.path)
    return shown.ok, f"the tenant gives {shown.status}, after {restore.err}"
