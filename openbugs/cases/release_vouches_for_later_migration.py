"""Two migrations are rolled back. A fork is mended and released for the first, and only then is the second amended."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    folder = w.migration("0001_a", "CREATE TABLE t(v, w); INSERT INTO t VALUES (1, 1);").parent
    second, third = folder / "0002_b.sql", folder / "0003_c.sql"
    second.write_text("UPDATE t SET v = v * 1000;")
    third.write_text("UPDATE t SET w = w * 1000;")
    w.must(cluster, "migrate", "add", folder)
    cluster.tenant("a", "SELECT * FROM t")
    w.must(cluster, "tenant", "fork", "a", "b")
    fork = cluster.as_admin("b").using(w.must(cluster, "tenant", "token", "b").strip())
    w.cli(cluster, "migrate", "roll-back", "0002_b", "-y")
    second.write_text("UPDATE t SET v = v * 100;")
    third.write_text("UPDATE t SET w = w * 100;")
    w.must(cluster, "migrate", "amend", "0002_b", second)
    w.must(cluster, "migrate", "resume", "0002_b")
    cluster.as_admin("b").do("UPDATE t SET v = 100")
    steps = [["release", "b", "--has", "0002_b"], ["amend", "0003_c", str(third)]]
    for step in reversed(steps) if w.control else steps:
        w.cli(cluster, "migrate", *step)
    w.cli(cluster, "migrate", "release-all", "0002_b")
    write = fork.sql("UPDATE t SET v = v RETURNING *")
    return not write.good, f"the fork's write got {write}"
