"""A tenant that is kept open by reads alone never expires its history."""

import time

from rig import S3, Verdict, World, until


def check(w: World) -> Verdict:
    s3 = S3()
    c = w.cluster("--checkpoint-after", "2s", s3=s3)
    c.must("PUT", "/v1/settings", {"retention_s": 10})
    t = c.tenant("acme", "CREATE TABLE t(v)", "CREATE TABLE old(v)")
    t.do("INSERT INTO old VALUES (randomblob(4000000))")
    time.sleep(4)
    t.do("DROP TABLE old", "VACUUM")
    assert s3.size("acme") > 4e6

    def expired() -> bool:
        t.do("INSERT INTO t VALUES (1)" if w.control else "SELECT count(*) FROM t")
        return s3.size("acme") < 2e6

    # The files are due to go 10 s and a minute from now.
    return until(expired, 105, 1), f"with a retention of 10 s, the bucket has {s3.size('acme')} bytes of a tenant that dropped its 4 MB"
