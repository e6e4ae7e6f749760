"""Two of Python's dumps come in one script, and each has a child before its parent."""

import sqlite3

from rig import Verdict, World

SYMPTOM = r"no such table: main\.b_order"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "tenant", "create", "acme")
    script = ""
    for name in "a" if w.control else "ab":
        db = sqlite3.connect(":memory:")
        db.executescript(f"CREATE TABLE {name}_order(id INTEGER PRIMARY KEY); CREATE TABLE {name}_line(o REFERENCES {name}_order)")
        db.executescript(f"INSERT INTO {name}_order VALUES (1); INSERT INTO {name}_line VALUES (1)" + ", (1)" * 3000)
        script += "\n".join(db.iterdump()) + "\n"
    ran = w.cli(cluster, "shell", "acme", stdin=script)
    return ran.code == 0, f"the shell gave {ran}"
