"""Two workers of three are down while the coordinator moves, and no node remembers them."""

import shutil
import time

from rig import Verdict, World
from rig.waiting import until


def check(w: World) -> Verdict:
    c = w.cluster()
    c.await_standbys(c.tenant("t", "CREATE TABLE t(v)"))
    time.sleep(2)  # for the view to be saved
    coordinator, (worker, *down) = c.coordinators[0], c.workers
    c.kill(coordinator, *down)
    shutil.rmtree(coordinator.folder)
    if not w.control:
        for node in c.nodes:
            for port in range(coordinator.port, coordinator.port + 3):
                node.argv = [arg.replace(f"127.0.0.1:{port}", f"127.0.0.2:{port}") for arg in node.argv]
    for node in *c.stores, worker:
        node.kill()
    for node in coordinator, *c.stores, worker:
        node.start()

    def forgotten() -> list[str]:
        listed = w.cli(c, "node", "list").out
        return [node.name for node in c.workers if node.name not in listed]

    assert until(lambda: worker.name not in forgotten(), 60, 0.5), c.told()
    until(lambda: not forgotten(), 10, 0.5)
    lacks = forgotten()
    return not lacks, f"node list lacks {lacks}. The status says: {c.told()}"
