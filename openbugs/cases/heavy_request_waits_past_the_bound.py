"""A report that runs for under a second waits far over 10 s for a core, and isn't refused."""

from rig import Verdict, World, hrana
from rig.fleet import each

TENANTS = 60


def report(rows: float) -> str:
    return f"{hrana.series(rows)} SELECT sum(i) FROM n"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    tenants = each(lambda i: cluster.tenant(f"t{i}", "SELECT 1"), range(2 if w.control else TENANTS), 4)
    sql = report(0.4 * 200_000 / min(tenants[0].insist(report(200_000)).seconds for _ in range(3)))  # about 0.4 s
    alone = tenants[0].insist(sql).seconds
    slowest = max(each(lambda t: t.sql(sql, timeout=60), tenants, TENANTS), key=lambda reply: reply.seconds)
    return slowest.seconds < 10 + 3 * alone, f"a report that runs for {alone:.1f} s got {slowest} after {slowest.seconds:.0f} s"
