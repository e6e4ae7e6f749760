"""A pool closes the stream of a BEGIN, so a write that is then rolled back stays."""

from rig import Stream, Verdict, World, hrana


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    stream = Stream(t)
    stream.do("BEGIN")
    if not w.control:
        stream.send(hrana.CLOSE)
    stream.sql("INSERT INTO t VALUES (1)")
    stream.sql("ROLLBACK")
    rows = t.do("SELECT v FROM t")
    return not rows, f"after the ROLLBACK the table has {rows}"
