"""`backup restore` holds a template's tenant that had never run SQL, so it takes no write."""

import sqlite3
from contextlib import closing

from rig import Verdict, World


def check(w: World) -> Verdict:
    c, file, place = w.cluster(), w.path("books.db"), w.path("backup")
    with closing(sqlite3.connect(file)) as db:
        db.executescript("CREATE TABLE t(v); INSERT INTO t VALUES (1)")
    w.must(c, "migrate", "add", w.migration("1_first", "CREATE TABLE added(v);"))
    w.must(c, "template", "create", "books", file)
    w.must(c, "tenant", "create", "acme", "--template", "books")
    if w.control:
        c.as_admin("acme").do("SELECT v FROM t")
    place.mkdir()
    w.must(c, "backup", "run", place)
    w.must(c, "backup", "restore", place, "acme", "--as", "restored")
    t = c.as_admin("restored")
    assert t.do("SELECT v FROM t") == [(1,)]
    write = t.insist("INSERT INTO t VALUES (2)")
    assert write.good or write.status == 409, write
    return write.good, f"a write to the restored tenant got {write}"
