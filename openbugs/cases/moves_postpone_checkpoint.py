"""Each move restarts the checkpoint's timer, so a commit may never reach storage."""

from rig import S3, Verdict, World, until


def check(w: World) -> Verdict:
    s3 = S3()
    c = w.cluster("--checkpoint-after", "10s", s3=s3)
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.sleep(t)
    c.move(t, 0)
    c.await_standbys(t)
    before = s3.size("acme")
    t.do("INSERT INTO t VALUES (randomblob(20000))")
    for move in range(1, 13):
        if until(lambda: s3.size("acme") > before, 2):
            return True, f"the commit was in the bucket within {2 * move} s"
        if not w.control:
            c.move(t, move % 3)
    return False, "with --checkpoint-after 10s and a move every 2 s, the commit was not in the bucket after 24 s"
