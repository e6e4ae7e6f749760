"""A cluster can't be restored with a sound tenant whose template was lost, if that template's name has been used again."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    old, place, dump = w.cluster(), w.path("place"), w.path("ledger.sql")
    place.mkdir()
    dump.write_text("CREATE TABLE chart(v); INSERT INTO chart VALUES ('cash');")

    def create(tenant: str) -> None:
        w.must(old, "tenant", "create", tenant, "--template", "ledger")

    old.copy_disks(*old.stores)
    w.must(old, "template", "create", "ledger", dump)
    create("acme")
    w.must(old, "backup", "run", place)
    if not w.control:
        old.kill(*old.workers, *old.stores)
        for store in old.stores:
            store.restore_disk()
            store.start()
        old.start_workers_without_marks()
        old.must("POST", "/v1/accept-loss", {"all": True})
        w.must(old, "template", "create", "ledger", dump)
    create("bolt")
    w.cli(old, "backup", "run", place)  # which may report that storage has lost acme
    w.must(None, "backup", "export", place, "acme", w.path("acme.db"))
    old.kill(*old.nodes)

    restore = w.cli(w.cluster(), "backup", "restore-cluster", place)
    assert restore.code == 0 or "acme" in restore.out + restore.err, restore
    return restore.code == 0, f"the backup exports acme, and `restore-cluster` gave {restore}"
