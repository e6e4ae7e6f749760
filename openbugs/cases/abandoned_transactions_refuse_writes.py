"""Behind many abandoned transactions, a tenant's other writes get 429."""

from rig import Stream, Verdict, World, background


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(v)")
    for _ in range(1 if w.control else 60):
        background(lambda: Stream(t).sql("BEGIN IMMEDIATE"))
    write = t.sql("INSERT INTO t VALUES (1)")
    return write.good, f"after {write.seconds:.0f} s, an INSERT got {write}"
