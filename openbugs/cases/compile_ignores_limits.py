"""A statement that is slow to compile can't be stopped, and keeps its tenant's write turn."""

from rig import Verdict, World
from rig.hrana import series


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE prices(id INTEGER PRIMARY KEY, cents)", "INSERT INTO prices VALUES (1, 1)")
    c.limit(t, sql_time_ms=1000)
    slow_to_run = f"({series(1e15)} SELECT max(i) FROM n)"
    slow_to_compile = "CASE id " + " ".join(f"WHEN {i} THEN {7 * i}" for i in range(200_000)) + " END"  # as in an ORM's bulk update
    update = t.sql("UPDATE prices SET cents = " + (slow_to_run if w.control else slow_to_compile), timeout=12)
    return update.status != 0, f"with sql_time_ms = 1000, after {update.seconds:.0f} s the UPDATE got {update}"
