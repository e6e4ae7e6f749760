"""After a failed import of a name that `restore-cluster` had reserved, the janitor erases the restored tenant's files."""

import contextlib
import sqlite3
import time

from rig import Verdict, World, until

SIZE = 8000000
VISIT_S = 45  # within which the janitor comes again


def damaged_database() -> bytes:
    """Returns a file so large that it is checked only while it is being stored."""
    with contextlib.closing(sqlite3.connect(":memory:")) as db:
        db.execute("CREATE TABLE t AS SELECT zeroblob(17000000)")
        whole = db.serialize()
    return whole[:4096] + bytes(4096) + whole[8192:]


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("backups")
    old.tenant("acme", f"CREATE TABLE books AS SELECT randomblob({SIZE}) AS v", on=None)
    place.mkdir()
    w.must(old, "backup", "run", place)
    old.kill(*old.nodes)

    new = w.cluster()
    acme = new.as_admin("acme")
    (place / "files").rename(place / "away")  # any interruption will do, once the name is reserved
    new.token = w.cli(new, "backup", "restore-cluster", place).out.strip()
    (place / "away").rename(place / "files")
    if not w.control:
        refused = new.call("PUT", acme.path, damaged_database(), headers={"Content-Type": "application/vnd.sqlite3"})
        assert refused.status == 400, refused
    assert until(lambda: w.cli(new, "backup", "restore-cluster", place).code == 0, 90, 5), "no run succeeded"

    new.must("DELETE", acme.path)
    time.sleep(VISIT_S)
    back = new.call("POST", acme.path + "/undelete")
    read = new.as_admin("acme").sql("SELECT length(hex(v)) / 2 FROM books")
    return read.good and read.rows == [(SIZE,)], f"the undelete got {back}, and a read {read}"
