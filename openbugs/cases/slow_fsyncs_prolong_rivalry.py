"""While the stores' fsyncs are slow, rivals for a deleted tenant's name undo each other, and SQL for it gets 503."""

import subprocess
import time
from functools import partial

from rig import Verdict, World, background
from rig.web import Reply

SYNCS = "fsync,fdatasync"


def check(w: World) -> Verdict:
    c = w.cluster()
    names = [f"t{i}" for i in range(8)]
    for name in names:
        c.must("DELETE", c.tenant(name, "CREATE TABLE t(v)").path)
    for store in c.stores:
        slow = ["-e", f"trace={SYNCS}", "-e", f"inject={SYNCS}:delay_exit=600000"]
        subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", *slow, "-p", str(store.process.pid)])
    time.sleep(2)

    def contend(name: str) -> list[Reply]:
        tenant, reads = c.as_admin(name), []
        for i in range(12):
            if i % 2 == 0 and not w.control:
                background(partial(c.call, "DELETE" if i % 4 else "PUT", tenant.path, via=i // 4))
            reads.append(background(partial(tenant.sql, "SELECT 1", via=i % 3)))
            time.sleep(0.3)
        return [read.result() for read in reads]

    replies = [reply for contest in [background(partial(contend, name)) for name in names] for reply in contest.result()]
    failed = [reply for reply in replies if reply.status not in (200, 404)]
    return not failed, f"{len(failed)} of {len(replies)} reads got no answer, and the slowest took {max(r.seconds for r in replies):.1f} s"
