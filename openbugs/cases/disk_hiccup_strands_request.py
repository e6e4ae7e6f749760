"""While the stores are out, a writer's disk is slow for under a second. In the control the stores run."""

import json
import threading
import time

from rig import Verdict, World
from rig.cluster import ENV


def check(w: World) -> Verdict:
    c, plan = w.plan(), w.path("plan")
    plan.write_text("{}")
    for node in c.nodes:
        ENV.pop("PADDOCK_FAULT_FILE", None)
        if node is c.workers[0]:
            ENV["PADDOCK_FAULT_FILE"] = str(plan)
        node.start()
    c.await_well()
    t, q = c.tenant("acme", "CREATE TABLE l(k)"), "INSERT INTO l VALUES(0) RETURNING hex(randomblob(2000))"
    first = {}
    for i in range(8):
        for j in range(40):
            first[i, j] = t.sql(q, headers={"Idempotency-Key": f"{i}.{j}"}).rows
        c.call("GET", t.path + "/export?at_txid=1")  # a checkpoint, which stores the receipts
    if not w.control:
        for store in c.stores:
            store.pause()
    assert t.sql(q, headers={"Idempotency-Key": "0.3"}).rows == first[0, 3]  # from the cache
    plan.write_text(json.dumps({"read_delay": 250_000_000}))
    time.sleep(0.1)
    threading.Timer(0.6, plan.write_text, ["{}"]).start()
    got = {}

    def write() -> None:
        got["write"] = t.sql(q, timeout=20)

    later = threading.Timer(3, write)
    later.start()
    got["resend"] = t.sql(q, headers={"Idempotency-Key": "1.3"}, timeout=20)
    later.join()
    assert not got["resend"].ok or got["resend"].rows == first[1, 3]
    return all(r.ok and r.seconds < 10 for r in got.values()), str(
        {k: f"{r.status} after {r.seconds:.1f} s {'' if r.ok else r}" for k, r in got.items()}
    )
