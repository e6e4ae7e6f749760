"""Damage earlier in a log's segment silently loses sound records that a takeover had counted."""

import time
from collections.abc import Callable

from rig import Node, Verdict, World, fill, until

NOTE = b"a note that nobody needs"


def flip(worker: Node) -> None:
    segment, at = next((file, at) for file in sorted(worker.folder.glob("log/*.log")) if (at := file.read_bytes().find(NOTE)) >= 0)
    with segment.open("r+b") as file:
        file.seek(at)
        file.write(bytes([NOTE[0] ^ 8]))


def check(w: World) -> Verdict:
    c = w.cluster()
    gone = c.tenant("gone", "CREATE TABLE t(v)")
    c.await_standbys(gone)
    gone.do(f"INSERT INTO t VALUES ('{NOTE.decode()}')")
    time.sleep(1)
    c.sleep(gone)
    t = c.tenant("acme")
    c.await_standbys(t)
    t.do("CREATE TABLE t(v)", fill(20, "i"))
    time.sleep(1)

    def revived(ready: Callable[[], bool]) -> bool:
        for worker in c.workers:
            if not worker.running:
                worker.start()
        return ready()

    for standby in c.workers[1 : 2 if w.control else 3]:
        flip(standby)
        time.sleep(0.3)
        assert until(lambda: revived(c.is_well), 60), c.told()
    c.workers[0].kill()  # its disk stays whole
    t.insist("SELECT count(*) FROM t", via=1, seconds=5)
    c.kill(*c.workers)
    until(lambda: revived(lambda: t.sql("SELECT 1").ok), 30, 1)
    count = t.sql("SELECT count(*) FROM t")
    return count.results == [[(20,)]], f"20 rows were acknowledged, and a count got {count}"
