"""A tenant whose writer stops during a long migration answers no read until its next writer has run all of it."""

import signal
import time
from collections import Counter

from rig import Verdict, World
from rig.hrana import series
from rig.tenant import new_key


def check(w: World) -> Verdict:
    c = w.cluster()
    acme = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)", on=1)
    c.await_standbys(acme)
    start = time.monotonic()
    acme.do(f"{series(3_000_000)} SELECT count(*) FROM n")
    rows = int(3_000_000 * 30 / (time.monotonic() - start))  # about 30 s of work
    c.must("POST", "/v1/migrations", {"name": "001_slow", "sql": f"UPDATE t SET v = 100; {series(rows)} SELECT count(*) FROM n;"})
    assert acme.do("SELECT v FROM t") == [(1,)]
    if not w.control:
        c.workers[1].process.send_signal(signal.SIGTERM)
    answers: Counter[str] = Counter()
    served, gap, start = time.monotonic(), 0.0, time.monotonic()
    while time.monotonic() - start < 150 and "200 [[(100,)]]" not in answers:
        reply = acme.sql("SELECT v FROM t", headers=new_key())
        answers[str(reply)[:140]] += 1
        gap = max(gap, time.monotonic() - served)
        if reply.ok:
            served = time.monotonic()
        time.sleep(0.2)
    return gap < 10, f"no read was served for {gap:.0f} s: {dict(answers)}"
