"""With stores that are a quarter of a second away, a small import gets 504."""

import sqlite3
import time
from contextlib import closing

from rig import Verdict, World
from rig.network import Distance


def check(w: World) -> Verdict:
    c, distance, file = w.plan(), Distance(), w.path("acme.db")
    with closing(sqlite3.connect(file)) as db:
        db.execute("CREATE TABLE t AS SELECT randomblob(1000)")
    for store in c.stores:
        distance.add(store)
    c.start()
    distance.seconds = 0.02 if w.control else 0.25
    time.sleep(5)
    reply = c.call("PUT", "/v1/tenants/acme", file.read_bytes())
    assert reply.status in (201, 503, 504), reply
    return reply.ok, f"with stores {distance.seconds} s away, an import got {reply} after {reply.seconds:.0f} s"
