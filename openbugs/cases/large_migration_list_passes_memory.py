"""A tenant's large libsql_migrations takes its worker past --memory."""

import time

from rig import Verdict, World, until
from rig.hrana import series


def check(w: World) -> Verdict:
    c, table = w.cluster("--memory", "512MB"), "other" if w.control else "libsql_migrations"
    c.must("POST", "/v1/migrations", {"name": "1_init", "sql": "CREATE TABLE entries(a);"})
    t = c.tenant("acme", f"DROP TABLE IF EXISTS {table}", f"CREATE TABLE {table}(name, applied_at)")
    for batch in range(150):  # 600 rows of 1 MB
        t.do(f"{series(4)} INSERT INTO {table} SELECT i || '-{batch}' || hex(zeroblob(500000)), '' FROM n")
    before = max(worker.peak_mb for worker in c.workers)
    assert before < 512, before
    c.must("POST", "/v1/migrations", {"name": "2_notes", "sql": "CREATE TABLE notes(a);"})
    until(lambda: t.sql("SELECT * FROM notes").good, 40, 1)  # a migration that fails is right too
    time.sleep(2)
    after = max(worker.peak_mb for worker in c.workers)
    return after <= 512, f"with --memory 512MB, the peak was {before} MB before the migration, and {after} MB after it"
