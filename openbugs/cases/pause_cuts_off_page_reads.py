"""A writer pauses for 0.8 s as a SELECT is forwarded to it. The SELECT reads pages for over 9 s, and gets 504."""

import shutil
import signal
import sqlite3
import threading
import time
from contextlib import closing

from rig import Verdict, World
from rig.hrana import series
from rig.network import Distance

ROWS = 12000


def check(w: World) -> Verdict:
    c, distance, file = w.plan(), Distance(), w.path("acme.db")
    with closing(sqlite3.connect(file)) as db:
        db.executescript(f"CREATE TABLE t(id INTEGER PRIMARY KEY, k, v); {series(ROWS)} INSERT INTO t SELECT i, 1, randomblob(3000) FROM n")
    for store in c.stores:
        distance.add(store)
    c.start()
    t = c.as_admin("acme")
    c.must("PUT", t.path, file.read_bytes())
    for worker in c.workers:  # to empty its caches
        worker.kill(signal.SIGTERM)
        shutil.rmtree(worker.folder / "pages", ignore_errors=True)
        worker.start()
        c.await_well()
    c.move(t, 0)
    t.do("SELECT 1")
    c.await_well()
    distance.seconds = 0.1
    time.sleep(6)
    t.do(f"SELECT k FROM t WHERE id = {ROWS - 1}")

    if not w.control:
        writer = c.workers[0].process
        writer.send_signal(signal.SIGSTOP)
        threading.Timer(0.8, writer.send_signal, [signal.SIGCONT]).start()
    ids = ",".join(map(str, range(7, ROWS, 400)))
    reply = t.sql(f"SELECT sum(k) FROM t WHERE id IN ({ids})", via=1, timeout=100)
    assert reply.status in (200, 503, 504), reply
    return reply.ok, f"a SELECT of 30 rows that weren't cached got {reply} after {reply.seconds:.1f} s"
