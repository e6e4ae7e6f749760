"""The answers from which the dashboard is drawn don't show that a tenant refuses writes, or can't be served."""

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    cluster = w.cluster("--idle-after", "1h")
    w.must(cluster, "migrate", "add", w.migration("1_table", "CREATE TABLE t(v)"))
    t = cluster.tenant("acme", f"INSERT INTO t VALUES (1), ({2 if w.control else 1})", on=1)
    well = cluster.tenant("well", "INSERT INTO t VALUES (1), (2)", on=1)
    false = []

    w.cli(cluster, "migrate", "add", w.migration("2_unique", "CREATE UNIQUE INDEX once ON t(v)"))
    well.do("SELECT * FROM t")
    refused = until(lambda: t.insist("INSERT INTO t VALUES (random())").status == 409, 10)
    print(cluster.show(t), cluster.show(well), refused)
    if refused and cluster.show(t).keys() <= cluster.show(well).keys():
        false.append("a tenant that refuses writes after a failed migration is shown like any other")

    assert until(lambda: len(cluster.show(t)["standbys"]) == 2, 60), cluster.show(t)
    if not w.control:
        cluster.kill(*cluster.workers[1:])
    read = t.insist("SELECT * FROM t", seconds=10)
    listed = cluster.must("GET", "/v1/tenants")["tenants"][0]
    if not read.good and listed["state"] == "open" and not listed.get("stale"):
        false.append(f"the list calls a tenant open, with no mark, while a read gets {read.status}")
    return not false, "; ".join(false) or "the answers were true"
