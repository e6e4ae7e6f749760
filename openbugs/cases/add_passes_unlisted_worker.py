"""`migrate add` succeeds while a worker that is listed as down still serves the old schema."""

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
    file = w.migration("001_cents", f"UPDATE t SET v = v * 100; {series(rows)} SELECT count(*) FROM n;")
    if not w.control:
        network.cut([c.workers[1]], c.coordinators)
        assert until(lambda: any(n["state"] == "down" for n in c.must("GET", "/v1/nodes")["nodes"]), 30)
    acme.do("SELECT v FROM t")
    start = time.monotonic()
    added = w.cli(c, "migrate", "add", file)
    done = time.monotonic()
    seen = [acme.do("SELECT v FROM t", via=via) for via in range(3)]
    until(lambda: acme.do("SELECT v FROM t") == [(100,)], 90)
    saw = f"after {done - start:.0f} s, {added}. Reads then gave {seen}, and the new value came {time.monotonic() - done:.0f} s later"
    return added.code != 0 or seen == [[(100,)]] * 3, saw
