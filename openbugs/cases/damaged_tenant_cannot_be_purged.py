"""A tenant that can't be opened can be neither deleted nor purged."""

from rig import S3, Verdict, World, fill, until


def check(w: World) -> Verdict:
    s3 = S3()
    old = w.cluster(s3=s3)
    t = old.tenant("acme", "CREATE TABLE t(x)", fill(3000))
    old.sleep(t)
    t.do(fill(1))
    old.sleep(t)
    old.kill(*old.nodes)
    if not w.control:
        del s3.objects[max(s3.files("acme"), key=s3.written.__getitem__)]  # the latest checkpoint's file
    c = w.cluster(s3=s3, secret=old.secret)  # whose workers have nothing cached
    purge = c.call("POST", t.path + "/purge")
    return purge.ok and until(lambda: not s3.files("acme"), 70), f"the purge got {purge}, and left {s3.size('acme')} bytes"
