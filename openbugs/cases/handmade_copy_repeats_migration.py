"""A migration is tried on a branch, whose tables a program then copies into a file."""

import sqlite3
from contextlib import closing

from rig import Verdict, World

SYMPTOM = r"are \[\(50000,\)\]"
CENTS = "UPDATE entries SET amount = amount * 100"


def check(w: World) -> Verdict:
    cluster, copy = w.cluster(), w.path("copy.db")
    w.must(cluster, "migrate", "add", w.migration("1_entries", "CREATE TABLE entries AS SELECT 5 amount"))
    cluster.tenant("acme", "SELECT 1")
    w.must(cluster, "tenant", "fork", "acme", "trial", "--branch")
    trial = cluster.as_admin("trial")
    trial.do(CENTS)
    if w.control:
        w.must(cluster, "tenant", "export", "trial", copy)
    else:
        with closing(sqlite3.connect(copy)) as file, file:
            for name, sql in trial.do("SELECT name, sql FROM sqlite_schema WHERE type = 'table'"):
                file.execute(str(sql))
                for row in trial.do(f"SELECT * FROM {name}"):
                    file.execute(f"INSERT INTO {name} VALUES ({', '.join('?' * len(row))})", row)
    w.must(cluster, "migrate", "add", w.migration("2_cents", CENTS))
    if (imported := w.cli(cluster, "tenant", "import", "copy", copy)).code:
        assert "--has" in imported.out + imported.err, imported
        return True, "the import asks which migrations the file has"
    rows = cluster.as_admin("copy").do("SELECT amount FROM entries")
    return rows != [(50_000,)], f"five dollars are {rows} in cents"
