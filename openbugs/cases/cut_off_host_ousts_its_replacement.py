"""A worker is replaced under its name, and its old host boots while it reaches no coordinator or store."""

import signal
import time

from rig import Node, Verdict, World, until


def check(w: World) -> Verdict:
    cluster = w.cluster()
    old = cluster.workers[2]
    old.kill()
    new = cluster.workers[2] = Node(old.name, old.folder.with_name("replacement"), old.port + 500)
    moved = {str(old.folder): str(new.folder), old.url: new.url}
    moved |= {f"127.0.0.1:{old.port}": f"127.0.0.1:{new.port}", f"127.0.0.1:{old.http}": f"127.0.0.1:{new.http}"}
    new.argv = [moved.get(arg, arg) for arg in old.argv]
    assert new.starts()
    cluster.await_well()
    silent = [] if w.control else cluster.stores + cluster.coordinators
    for node in silent:
        node.process.send_signal(signal.SIGSTOP)
    old.start()
    time.sleep(3)
    for node in silent:
        node.process.send_signal(signal.SIGCONT)
    ousted = until(lambda: not new.running, 15)
    return not ousted, f"the replacement {'has exited' if ousted else 'runs'}"
