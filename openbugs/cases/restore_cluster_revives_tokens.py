"""restore-cluster brings back the tokens that were revoked since the snapshot."""

from rig import Verdict, World
from rig.backups import restore_cluster


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("place")
    place.mkdir()
    t = old.tenant("acme", "CREATE TABLE t(x)")
    if w.control:
        old.must("DELETE", t.path + "/tokens")
    w.must(old, "backup", "run", place)
    old.must("DELETE", t.path + "/tokens")
    write = restore_cluster(w, old, place).as_admin("acme").using(t.token).sql("INSERT INTO t VALUES (1)")
    return write.status == 401, f"on the restored cluster, the revoked token got {write}"
