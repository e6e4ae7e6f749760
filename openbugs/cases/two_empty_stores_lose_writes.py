"""Two stores on empty directories serve on without confirmed writes."""

import shutil
import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
    c.sleep(t)
    time.sleep(1)
    c.stores[2].kill()
    t.do("INSERT INTO t VALUES (2)")
    c.sleep(t)
    time.sleep(3)
    c.kill(*c.stores)
    for store in c.stores[: 1 if w.control else 2]:
        shutil.rmtree(store.folder)
    for store in c.stores:
        store.start()
    until(lambda: c.status()["redundant"], 30)
    read = t.insist("SELECT count(*) FROM t", seconds=15)
    return not read.ok or read.rows == [(2,)], f"after 2 rows were acknowledged, a count got {read}"
