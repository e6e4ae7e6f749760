"""Once a half restored name has been purged, the stores refuse its files, and that ends every run of `restore-cluster`."""

import time

from rig import Verdict, World


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("backups")
    acme = old.tenant("acme", "CREATE TABLE t(v)", on=None)
    for _ in range(7):
        acme.do("INSERT INTO t VALUES (1)")
        old.must("POST", acme.path + "/sleep")
    place.mkdir()
    w.must(old, "backup", "run", place)
    old.kill(*old.nodes)

    new, last = w.cluster(), max(place.glob("files/*/*"))
    last.rename(place / "away")  # any interruption among a tenant's files will do
    new.token = w.cli(new, "backup", "restore-cluster", place).out.strip()
    (place / "away").rename(last)
    if not w.control:
        new.call("POST", acme.path + "/purge")
        time.sleep(60)  # as the command advises
    again = w.cli(new, "backup", "restore-cluster", place)
    return again.code == 0, f"the next run gave {again}"
