"""An overtaken transaction that has updated the other's new row goes by the order of rowids, and commits."""

import sqlite3
from contextlib import closing

from rig import Stream, Verdict, World

RESULT = "SELECT name, current, replaced_by FROM prices ORDER BY name"


def reprice(name: str) -> list[str]:
    return [
        "UPDATE prices SET current = 0 WHERE item = 7 AND current = 1",
        f"INSERT INTO prices(item, name, current) VALUES (7, '{name}', 1)",
        f"UPDATE prices SET replaced_by = coalesce(replaced_by, '{name}') WHERE item = 7 AND id < last_insert_rowid()",
    ]


def check(w: World) -> Verdict:
    schema = [
        "CREATE TABLE prices(id INTEGER PRIMARY KEY, item, name, current, replaced_by)",
        f"CREATE INDEX by_item ON prices(item{'' if w.control else ', current'})",
        "INSERT INTO prices(item, name, current) VALUES (7, 'old', 1)",
    ]
    t = w.cluster().tenant("acme", *schema)
    streams = {name: Stream(t) for name in "AB"}
    for name, stream in streams.items():
        for sql in ["BEGIN CONCURRENT", *reprice(name)]:
            stream.do(sql)
    committed = [name for name in "BA" if streams[name].sql("COMMIT").good]
    with closing(sqlite3.connect(":memory:")) as db:
        for sql in schema + [sql for name in committed for sql in reprice(name)]:
            db.execute(sql)
        serial = db.execute(RESULT).fetchall()
    rows = t.do(RESULT)
    return rows == serial, f"{committed} committed and left {rows}, where SQLite leaves {serial}"
