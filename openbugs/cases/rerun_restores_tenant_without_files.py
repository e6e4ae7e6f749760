"""After a failed import of a name, `restore-cluster` succeeds without that tenant's files."""

import contextlib
import sqlite3
import time

from rig import Verdict, World, until

FILES = 600  # so that a run spends most of its time on them
SWEPT_S = 45  # by when the janitor has paid both its visits to a failed import


def damaged_database() -> bytes:
    """Returns a file so large that it is checked only while it is being stored."""
    with contextlib.closing(sqlite3.connect(":memory:")) as db:
        db.execute("CREATE TABLE t AS SELECT zeroblob(17000000)")
        whole = db.serialize()
    return whole[:4096] + bytes(4096) + whole[8192:]


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("backups")
    acme = old.tenant("acme", "CREATE TABLE t(v)", "CREATE TABLE books AS SELECT randomblob(8000000) AS v", on=None)
    for _ in range(FILES):
        acme.do("INSERT INTO t VALUES (1)")
        old.must("POST", acme.path + "/sleep")
    place.mkdir()
    w.must(old, "backup", "run", place)
    old.kill(*old.nodes)

    new = w.cluster()
    (place / "files").rename(place / "away")  # any interruption will do
    new.token = w.cli(new, "backup", "restore-cluster", place).out.strip()
    (place / "away").rename(place / "files")
    refused = new.call("PUT", acme.path, damaged_database(), headers={"Content-Type": "application/vnd.sqlite3"})
    assert refused.status == 400, refused

    time.sleep(SWEPT_S if w.control else 25)
    assert until(lambda: w.cli(new, "backup", "restore-cluster", place).code == 0, SWEPT_S, 0), "no run succeeded"
    read = new.as_admin("acme").sql("SELECT length(hex(v)) / 2 FROM books")
    return read.good and read.rows == [(8000000,)], f"the restore succeeded, a read got {read}, and the status says: {new.told()}"
