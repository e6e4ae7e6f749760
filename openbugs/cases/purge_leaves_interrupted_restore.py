"""A purge leaves the files that an interrupted `restore-cluster` stored under the name."""

import os
from pathlib import Path

from rig import Verdict, World, until

ERASED_S = 75  # a minute is promised


def content(file: Path) -> bytes:
    try:
        return file.read_bytes()
    except (FileNotFoundError, IsADirectoryError):  # a running store removes files
        return b""


def check(w: World) -> Verdict:
    old, place, secret = w.cluster(), w.path("backups"), os.urandom(100000)
    acme = old.tenant("acme", "CREATE TABLE t(v)", on=None)
    for value in [b"", b"", secret] + [b""] * 5:  # each under a lease of its own
        acme.do(f"INSERT INTO t VALUES (x'{value.hex()}')")
        old.must("POST", acme.path + "/sleep")
    place.mkdir()
    w.must(old, "backup", "run", place)
    old.kill(*old.nodes)

    new, part = w.cluster(), secret[50000:50032]

    def holders() -> list[str]:
        return [store.name for store in new.stores if any(part in content(file) for file in store.folder.rglob("*"))]

    if not w.control:
        last = max(place.glob("files/*/*"))
        last.rename(place / "away")  # any interruption among a tenant's files will do
        new.token = w.cli(new, "backup", "restore-cluster", place).out.strip()
        (place / "away").rename(last)
    w.must(new, "backup", "restore", place, "acme")
    assert holders(), "the row isn't stored as it is"
    w.must(new, "tenant", "delete", "acme", "--purge")
    if until(lambda: not holders(), ERASED_S, 3):
        return True, "the purge erased the row"
    return False, f"{ERASED_S} s after the purge, the row is on {holders()}"
