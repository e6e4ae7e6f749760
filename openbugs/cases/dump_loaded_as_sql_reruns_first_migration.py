"""A tenant that was loaded with SQL, and has no tool's table, takes a first migration that it has already."""

import sqlite3
from contextlib import closing

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster, dump = w.cluster(), "CREATE TABLE t AS SELECT 700 cents"
    if w.control:
        file = w.path("acme.db")
        with closing(sqlite3.connect(file)) as db:
            db.executescript(dump)
        w.must(cluster, "tenant", "import", "acme", file)
    else:
        cluster.tenant("acme", dump)
    w.cli(cluster, "migrate", "add", w.migration("1_cents", "UPDATE t SET cents = cents * 100"))
    [(cents,)] = cluster.as_admin("acme").do("SELECT cents FROM t")
    return cents == 700, f"700 cents are now {cents}"
