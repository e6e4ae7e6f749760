"""A worker that restarts serves nothing while the bucket answers slowly."""

import signal
import time

from rig import S3, Verdict, World


def check(w: World) -> Verdict:
    s3 = S3()
    c = w.plan(workers=10, s3=s3).start()
    tenants = [c.tenant(f"t{i}", on=i) for i in range(10)]
    for t in tenants:
        c.sleep(t)
    time.sleep(3)
    s3.hook = lambda method, *_: time.sleep(0.1 if w.control else 0.6) if method == "GET" else None
    c.workers[9].kill(signal.SIGTERM)
    c.workers[9].start()
    read = tenants[9].insist("SELECT 1", via=9, seconds=30)
    return read.good, f"for 30 s, a read through the restarted worker got {read}"
