"""One store on another cluster's directory makes that cluster's workers members of this one, for good."""

import shutil
import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    other = w.plan()
    for node in other.workers:
        node.name = node.name.replace("worker", "staging")
        node.argv[node.argv.index("--name") + 1] = node.name
    other.start()
    c = w.cluster()
    time.sleep(3)  # a node saves its view each second
    other.kill(*other.nodes)
    c.kill(*c.nodes)

    store = c.stores[2]
    own = store.folder.rename(store.folder.with_name("own"))
    shutil.copytree(own if w.control else other.stores[2].folder, store.folder)
    for node in c.stores + c.workers:
        node.start()
    time.sleep(5)  # the coordinator is a little late
    c.coordinators[0].start()

    store.kill()
    shutil.rmtree(store.folder)
    own.rename(store.folder)
    store.start()
    until(c.is_well, 25, 1)
    told = c.told()
    return "staging" not in told, f"with the store back on its own directory, the status says: {told}"
