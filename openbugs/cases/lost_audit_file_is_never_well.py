"""A lost file of the audit log keeps the status at "not redundant", with no remedy."""

import shutil
import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(a)")
    c.sleep(t)
    assert until(lambda: c.must("GET", "/v1/audit")["events"], 20)
    time.sleep(2)
    c.kill(*c.stores)
    for store in c.stores[: 2 if w.control else 3]:
        shutil.rmtree(store.folder / "packs")
    for store in c.stores:
        store.start()
    time.sleep(6)
    assert until(lambda: c.call("POST", t.path + "/purge").ok, 30)
    return until(lambda: c.status()["redundant"], 45), f"with every tenant purged, the status says: {c.told()}"
