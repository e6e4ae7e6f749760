"""`migrate roll-back` stops waiting for a running migration when one poll misses its worker, and succeeds without that tenant."""

import time

from rig import Verdict, World, network
from rig.hrana import series
from rig.waiting import until


def check(w: World) -> Verdict:
    c = w.cluster()
    acme = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)", on=1)
    c.await_standbys(acme)
    start = time.monotonic()
    acme.do(f"{series(3_000_000)} SELECT count(*) FROM n")
    rows = int(3_000_000 * 30 / (time.monotonic() - start))  # about 30 s of work
    if not w.control:
        network.cut([c.workers[0]], [c.workers[1]])
        time.sleep(3)
    c.must("POST", "/v1/migrations", {"name": "001_bad", "sql": f"UPDATE t SET v = 0; {series(rows)} SELECT count(*) FROM n;"}, via=2)
    urls = ",".join(worker.url for worker in (c.workers[0], c.workers[2]))
    for _ in range(40):  # it rightly fails whenever it is worker-0 that lists the tenants
        rolled = w.cli(c, "migrate", "roll-back", "001_bad", "--yes", "--url", urls)
        if rolled.code == 0:
            break
    assert until(lambda: not c.must("GET", "/v1/migrations", via=2)["open_waiting"], 120)
    value = acme.do("SELECT v FROM t", via=2)
    return rolled.code != 0 or value == [(1,)], f"{rolled}. Afterwards acme has {value}"
