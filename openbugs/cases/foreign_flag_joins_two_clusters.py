"""A node whose --coordinators names those of another cluster, with the same secret, writes there, or makes healthy nodes exit."""

import shutil
import signal

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    own = w.cluster()
    other = w.plan(secret="" if w.control else own.secret).start()
    own.tenant("acme", "CREATE TABLE t(v)", on=1)
    theirs = other.tenant("acme", "CREATE TABLE t(v)", on=1)
    worker, store = own.workers[0], own.stores[0]
    flag = store.argv.index("--coordinators") + 1
    worker.argv[flag] = store.argv[flag] = other.stores[0].argv[flag]

    worker.kill(signal.SIGTERM)
    shutil.rmtree(worker.folder)
    for node in own.stores:  # a new worker that reaches them notices the mistake
        node.process.send_signal(signal.SIGSTOP)
    worker.start()
    until(worker.is_ready, 20)
    for node in own.stores:
        node.process.send_signal(signal.SIGCONT)
    own.as_admin("acme").sql("INSERT INTO t VALUES('astray')", via=0, timeout=12)
    found = theirs.sql("SELECT v FROM t", via=1, timeout=30)
    assert found.good, found
    astray = "astray" in str(found)

    def exited() -> list[str]:
        return [node.name for node in own.nodes if node not in (worker, store) and not node.running]

    store.kill(signal.SIGTERM)
    store.start()
    until(exited, 15)
    return not astray and not exited(), f"the other cluster's tenant has {found}; in the nodes' own cluster, these exited: {exited()}"
