"""After restore-cluster, revoking doesn't end some tokens that were issued after the snapshot."""

from rig import Verdict, World
from rig.backups import restore_cluster


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("place")
    place.mkdir()
    t = old.tenant("acme", "CREATE TABLE t(x)")
    w.must(old, "backup", "run", place)
    if not w.control:
        old.must("DELETE", t.path + "/tokens")
    token = old.must("POST", t.path + "/tokens")["token"]
    c = restore_cluster(w, old, place)
    c.must("DELETE", t.path + "/tokens")
    write = c.as_admin("acme").using(token).sql("INSERT INTO t VALUES (1)")
    return write.status == 401, f"after all the tenant's tokens were revoked, one of the lost cluster's got {write}"
