"""Running restore-cluster again revives a retired key."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    old, place, aside = w.cluster(), w.path("place"), w.path("aside")
    place.mkdir()
    token, other = old.tenant("acme", "CREATE TABLE t(v)").token, old.show(old.tenant("globex", "CREATE TABLE t(v)"))["id"]
    w.must(old, "backup", "run", place)
    old.kill(*old.nodes)
    c, missing = w.cluster(secret=old.secret), next(place.glob(f"files/*/{other}*"))
    t = c.as_admin("acme").using(token)

    def restore() -> int:
        ran = w.cli(c, "backup", "restore-cluster", "--keep-tokens", place)
        c.token = ran.out.split()[0]
        return ran.code

    missing.rename(aside)
    assert restore() == 1
    aside.rename(missing)
    assert not w.control or restore() == 0
    t.do("SELECT 1")
    w.must(c, "key", "rotate")
    w.must(c, "key", "retire", "0")
    assert t.sql("SELECT 1").status == 401
    assert w.control or restore() == 0
    write = t.sql("INSERT INTO t VALUES (1)")
    return write.status == 401, f"the retired key's token got {write}"
