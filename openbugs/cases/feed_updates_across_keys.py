"""A feed sends an update whose rows have different keys."""

import json

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant(
        "acme",
        "CREATE TABLE contact(id TEXT COLLATE NOCASE PRIMARY KEY) WITHOUT ROWID",
        "CREATE TABLE invoice(id TEXT PRIMARY KEY, paid)",
        "INSERT INTO contact VALUES ('Sales')",
        "INSERT INTO invoice VALUES ('a', 0), ('b', 0), ('c', 1), ('d', 0)",
    )
    if not w.control:
        t.do("UPDATE contact SET id = lower(id)", "DELETE FROM invoice WHERE id = 'a'")
    t.do(
        "BEGIN",
        "CREATE TABLE rebuilt(id TEXT PRIMARY KEY, paid NOT NULL)",
        "INSERT INTO rebuilt(id, paid) SELECT id, paid FROM invoice",
        "DROP TABLE invoice",
        "ALTER TABLE rebuilt RENAME TO invoice",
        "COMMIT",
    )
    feed = c.call("GET", "/db/acme/changes?after=0")
    assert feed.ok, feed
    events = [json.loads(line) for line in feed.body.splitlines()]
    assert any(e["type"] == "alter" for e in events), events
    updates = [(e["before"]["id"], e["after"]["id"]) for e in events if e["type"] == "update"]
    return all(before == after for before, after in updates), f"the keys before and after each update were {updates}"
