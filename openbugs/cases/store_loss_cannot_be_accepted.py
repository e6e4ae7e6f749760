"""The loss of two stores can't be accepted if no worker has its directory."""

import shutil
import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t AS SELECT 1")
    c.sleep(t)
    time.sleep(2)
    c.kill(*c.nodes)
    for node in c.stores[:2] + c.workers[: 2 if w.control else 3]:
        shutil.rmtree(node.folder)
    for node in c.nodes:
        node.start()

    def recovered() -> bool:
        c.call("POST", "/v1/accept-loss", {"stores": True}, via=2)
        return t.sql("SELECT * FROM t", via=2).good

    return until(recovered, 30, 1), f"with all the data on the third store, a read gets {t.sql('SELECT * FROM t', via=2)}"
