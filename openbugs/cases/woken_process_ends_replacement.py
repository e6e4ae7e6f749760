"""A replaced process that wakes makes its replacement exit, through a node that has restarted meanwhile."""

import signal
import time

from rig import Verdict, World
from rig.cluster import Node
from rig.waiting import until


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
    old = c.workers[2]
    old.process.send_signal(signal.SIGSTOP)
    new = c.workers[2] = Node(old.name, old.folder.with_name("replacement"), old.port + 500)
    moved = {str(old.folder): str(new.folder), f"127.0.0.1:{old.port}": f"127.0.0.1:{new.port}", old.url: new.url}
    moved[f"127.0.0.1:{old.http}"] = f"127.0.0.1:{new.http}"
    new.argv = [moved.get(word, word) for word in old.argv]
    assert new.starts()
    c.await_well()
    for node in [] if w.control else [*c.coordinators, *c.stores, *c.workers[:2]]:  # a rolling restart
        node.kill(signal.SIGTERM)
        node.start()
        c.await_well()
    t.do("INSERT INTO t VALUES (2)")
    old.process.send_signal(signal.SIGCONT)
    ended = until(lambda: not old.running, 20)
    time.sleep(3)
    last = new.folder.with_suffix(".log").read_text().splitlines()[-1]
    saw = f"the old process {'exited' if ended else 'runs'}, and its replacement {'runs' if new.running else 'exited: ' + last}"
    return ended and new.running, saw
