"""Once a name of the snapshot has had another tenant, no run of `restore-cluster` finishes, and the status never clears."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("backups")
    for name in ("acme", "other"):
        old.tenant(name, "CREATE TABLE t(v)", on=None)
    place.mkdir()
    w.must(old, "backup", "run", place)
    old.kill(*old.nodes)

    new = w.cluster()
    (place / "files").rename(place / "away")  # any interruption will do
    new.token = w.cli(new, "backup", "restore-cluster", place).out.strip()
    (place / "away").rename(place / "files")
    w.must(new, "backup", "restore", place, "acme", *(["--as", "urgent"] if w.control else []))
    again = w.cli(new, "backup", "restore-cluster", place)
    if again.code != 0:  # it asks for the name to be mended
        w.must(new, "tenant", "delete", "acme", "--purge")
        again = w.cli(new, "backup", "restore-cluster", place)
    well = w.cli(new, "status", "--wait", "10s")
    return again.code == 0 and well.code == 0, f"the last run gave {again}, and the status {well}"
