"""A writer is paused while its file is on the way to a bucket. The file arrives after a failover, and is stored."""

import threading

from rig import Verdict, World, background, until
from rig.bucket import Bucket

SYMPTOM = r"was stored after"


def check(w: World) -> Verdict:
    late: list[str] = []
    armed, arrive = threading.Semaphore(0), threading.Event()

    def delay(key: str) -> None:
        if "/acme/" in key and "files" in key and armed.acquire(blocking=False):
            late.append(key)
            arrive.wait()

    bucket = Bucket(delay)
    cluster = w.plan(bucket=bucket.url).start()
    t = cluster.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (randomblob(100000))")
    cluster.await_standbys(t)
    armed.release()
    background(lambda: cluster.call("POST", t.path + "/sleep"))
    assert until(lambda: late, 30, 0.01), list(bucket.objects)
    cluster.workers[0].pause()
    if w.control:
        arrive.set()
        assert until(lambda: late[0] in bucket.objects, 10)
    t.do("INSERT INTO t VALUES (1)", via=1)
    in_time = late[0] in bucket.objects
    arrive.set()
    stored_late = not in_time and until(lambda: late[0] in bucket.objects, 10)
    return not stored_late, f"{late[0]} was {'' if stored_late else 'not '}stored after another writer had committed"
