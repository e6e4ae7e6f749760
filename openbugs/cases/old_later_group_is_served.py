"""Running workers serve an old copy of a later group of stores."""

import shutil
import signal
import time

from rig import Verdict, World, each, slots, until
from rig.system import sh


def check(w: World) -> Verdict:
    c = w.plan(stores=6).start()
    group = c.stores[3:]
    assert c.add_group().ok
    assert until(lambda: slots.moved(c) >= len(slots.MOVING), 60)
    t = c.tenant(slots.names_in(slots.MOVING, 1)[0], "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)", on=None)
    c.sleep(t)
    for store in group:
        store.kill(signal.SIGTERM)
        sh(f"cp -a --sparse=always {store.folder} {store.folder}.copy")
    for store in group:
        store.start()
    c.await_well()
    t.do("INSERT INTO t VALUES (2)")
    c.sleep(t)
    time.sleep(5)
    c.kill(*group)
    time.sleep(12)
    for store in group:
        if not w.control:
            shutil.rmtree(store.folder)
            store.folder.with_suffix(".copy").rename(store.folder)
        store.start()
    time.sleep(12)
    counts = each(lambda via: t.sql("SELECT count(*) FROM t", via=via).results[0], range(3))
    return [(1,)] not in counts, f"after 2 rows were acknowledged, the workers count {[str(count)[:8] for count in counts]}"
