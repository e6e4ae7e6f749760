"""An old copy of storage has a migration, and lacks its amendment."""

from rig import Verdict, World

CENTS = "UPDATE entries SET amount = amount * "


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "migrate", "add", w.migration("1_entries", "CREATE TABLE entries AS SELECT 7 amount"))
    acme = cluster.tenant("acme", "SELECT amount FROM entries")
    w.must(cluster, "migrate", "add", w.migration("2_cents", CENTS + ("100" if w.control else "1000")), "--paused")
    cluster.await_standbys(acme)
    cluster.await_well()
    cluster.copy_disks(*cluster.stores)
    w.must(cluster, "migrate", "amend", "2_cents", w.migration("2_cents", CENTS + "100"))
    w.must(cluster, "migrate", "resume", "2_cents")
    assert acme.do("SELECT amount FROM entries") == [(700,)]

    cluster.kill(*cluster.nodes)
    for store in cluster.stores:
        store.restore_disk()
    for worker in cluster.workers:
        (worker.folder / "cluster" / "mark").unlink()
    cluster.start()
    w.must(cluster, "migrate", "resume", "2_cents")
    tenants = [acme, cluster.tenant("globex")]
    for tenant in tenants:
        if refusal := tenant.insist("INSERT INTO entries VALUES (500)").error:
            return True, refusal
    ours, theirs = (tenant.do("SELECT amount FROM entries") for tenant in tenants)
    return ours == theirs, f"after the same migrations and writes, one tenant has {ours} and another {theirs}"
