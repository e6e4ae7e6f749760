"""While every other worker is down, a new worker takes stores that lack their mounts for a new cluster's."""

import shutil

from rig import Verdict, World
from rig.waiting import until


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
    new, others = c.workers[2], [] if w.control else c.workers[:2] + c.coordinators
    c.kill(new, *c.stores, *others)
    shutil.rmtree(new.folder)
    for store in c.stores:  # its mount is missing
        store.folder.rename(store.folder.with_suffix(".own"))
        store.start()
    if not w.control:
        c.coordinators[0].start()
    new.start()
    until(lambda: c.call("GET", t.path, via=2, timeout=5).status == 404, 15 if w.control else 60)
    read = t.sql("SELECT v FROM t", via=2)
    made = c.call("PUT", "/v1/tenants/globex", via=2)
    wrote = c.as_admin("globex").sql("CREATE TABLE t(v)", "INSERT INTO t VALUES (2)", via=2)
    c.kill(new, *c.stores)
    shutil.rmtree(new.folder)
    for store in c.stores:
        shutil.rmtree(store.folder)
        store.folder.with_suffix(".own").rename(store.folder)
    for node in c.nodes:
        if not node.running:
            node.start()
    c.await_well()
    assert t.do("SELECT v FROM t")
    after = c.call("GET", "/v1/tenants/globex")
    saw = f"acme got {read.status}, a creation {made.status} and its write {wrote.status}; afterwards that tenant got {after.status}"
    return read.status != 404 and (after.ok or not wrote.ok), saw
