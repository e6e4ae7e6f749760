"""A new worker with another cluster's --coordinators writes there, though it reaches its own stores, if those are far away."""

import shutil
import signal

from rig import Verdict, World, until
from rig.network import Distance


def check(w: World) -> Verdict:
    own, distance = w.plan(), Distance()
    other = w.plan(secret=own.secret)
    for store in own.stores + other.stores:
        distance.add(store)
    own.start().tenant("acme", "CREATE TABLE t(v)", on=1)
    theirs = other.start().tenant("acme", "CREATE TABLE t(v)", on=1)
    worker = own.workers[0]
    flag = worker.argv.index("--coordinators") + 1
    worker.argv[flag] = other.workers[0].argv[flag]

    worker.kill(signal.SIGTERM)
    shutil.rmtree(worker.folder)
    distance.seconds = 0 if w.control else 0.1
    worker.start()
    until(worker.is_ready, 20)
    own.as_admin("acme").sql("INSERT INTO t VALUES('astray')", via=0, timeout=12)
    found = theirs.do("SELECT v FROM t", via=1)
    return not found, f"the other cluster's tenant has {found}"
