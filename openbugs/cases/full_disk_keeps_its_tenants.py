"""A writer with a full disk keeps its tenants, and fails their larger statements."""

import contextlib
import time

from rig import Verdict, World, fill
from rig.system import mount_memory


def check(w: World) -> Verdict:
    c = w.plan()
    mount_memory(c.workers[0].folder, "512m")
    t = c.start().tenant("acme", "CREATE TABLE t(v, pad)", fill(10_000, "0, randomblob(200)"))
    time.sleep(2)
    if not w.control:
        with contextlib.suppress(OSError), (c.workers[0].folder / "filler").open("wb", buffering=0) as filler:
            while True:
                filler.write(bytes(64 << 10))
    update = t.insist("UPDATE t SET v = v + 1", via=1, seconds=20)
    return update.good, f"for 20 s an UPDATE through a healthy worker got {update}. {c.told(1)}"
