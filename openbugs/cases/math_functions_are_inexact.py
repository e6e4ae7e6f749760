"""pow, exp and the logarithms answer otherwise than SQLite's, so a sound file with an index on one is refused."""

import sqlite3
from contextlib import closing

from rig import Verdict, World

EXACT = {"ceil(pow(100, 1.5))": 1000, "floor(log10(1e15))": 15, "round(ln(5e-324))": -744, "exp(709.7) < 1e999": 1}


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme")
    exact = {"sqrt(1e6)": 1000} if w.control else EXACT
    wrong = {sql: got for sql, want in exact.items() if (got := t.do("SELECT " + sql)[0][0]) != want}

    file = w.path("loans.db")
    due = "principal * rate * months" if w.control else "principal * pow(1 + rate / 12, months)"
    with closing(sqlite3.connect(file)) as db, db:
        db.execute("CREATE TABLE loans(principal REAL, rate REAL, months INTEGER)")
        db.execute(f"CREATE INDEX by_due ON loans({due})")
        db.executemany("INSERT INTO loans VALUES (1000, 0.05, ?)", [(12 * years,) for years in range(1, 31)])
    imported = w.cli(c, "tenant", "import", "loans", file)
    return not wrong and imported.code == 0, f"wrong answers: {wrong}; the import gave {imported}"
