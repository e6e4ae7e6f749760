"""While storage is down, receipts fill the writer's heap past --memory."""

from rig import Verdict, World
from rig.tenant import new_key


def check(w: World) -> Verdict:
    c = w.cluster("--memory", "512MB")
    t, writer = c.tenant("acme", "CREATE TABLE docs AS SELECT 0 AS version, hex(randomblob(25000))"), c.workers[0]
    c.await_standbys(t)
    if not w.control:
        c.kill(*c.stores[:2])
    writes = 0  # each with an answer of 50 kB
    while writes < 12_000 and writer.peak_mb <= 512 and t.sql("UPDATE docs SET version = version + 1 RETURNING *", headers=new_key()).good:
        writes += 1
    return writer.peak_mb <= 512, f"with --memory 512MB, after {writes} keyed writes the writer had peaked at {writer.peak_mb} MB"
