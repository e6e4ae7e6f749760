"""A transaction that outgrows the spill file crawls, passes --memory, and gets its neighbours refused."""

from rig import Load, Stream, Verdict, World, fill


def check(w: World) -> Verdict:
    c = w.cluster("--memory", "512MB", "--cache-disk", "256MB")
    s = Stream(c.tenant("big", "CREATE TABLE t(a)"))
    load, slow_s = Load([c.tenant(f"neighbour{i}", "CREATE TABLE t(a)") for i in range(4)], size=20_000, pause=0.05), 0.0

    def harmless() -> bool:
        return set(load.outcomes) <= {"ok"} and c.workers[0].peak_mb <= 512 and slow_s < 30

    inserts = [fill(1000, "randomblob(3900)")] * 150  # 600 MB
    for sql in inserts if w.control else ["BEGIN IMMEDIATE", *inserts, "COMMIT"]:
        got = s.sql(sql)
        slow_s += got.seconds if got.seconds > 1 else 0
        if not got.good or not harmless():
            break
    return (
        harmless(),
        f"the neighbours got {load.stop()}, the writer peaked at {c.workers[0].peak_mb} MB, and statements of over 1 s took {slow_s:.0f} s",
    )
