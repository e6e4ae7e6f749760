"""An old copy of the bucket is taken for the original."""

import signal
import time

from rig import S3, Verdict, World


def check(w: World) -> Verdict:
    s3 = S3()
    c = w.cluster(s3=s3)
    t = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
    c.sleep(t)
    copy = dict(s3.objects)
    t.do("INSERT INTO t VALUES (2)")
    c.sleep(t)
    time.sleep(15)  # time for workers to note how far storage has got
    for worker in c.workers:
        worker.kill(signal.SIGTERM)
    if not w.control:
        s3.objects = copy
    for worker in c.workers:
        worker.start()
    read = t.insist("SELECT count(*) FROM t")
    return not read.ok or read.rows == [(2,)], f"after 2 rows were acknowledged, a count got {read}"
