"""An import of over 256 MiB with an index on an unknown function is accepted, and its table takes no row."""

import contextlib
import sqlite3

from rig import Verdict, World


def check(w: World) -> Verdict:
    c, file = w.cluster(), w.path("database")
    with contextlib.closing(sqlite3.connect(file, isolation_level=None)) as db:
        db.create_function("slug", 1, str.lower, deterministic=True)
        db.executescript("CREATE TABLE t(title); CREATE INDEX by_slug ON t(slug(title)); INSERT INTO t VALUES ('A'); CREATE TABLE pad(x)")
        db.executescript("INSERT INTO pad VALUES (zeroblob(1 << 20));" * (20 if w.control else 270))
    imported = w.cli(c, "tenant", "import", "acme", file)
    if imported.code:
        assert "slug" in imported.err, imported
        return True, f"the import gave {imported}"
    insert = c.as_admin("acme").sql("INSERT INTO t VALUES (1)")
    return insert.good, f"the import was accepted, and an INSERT gets {insert}"
