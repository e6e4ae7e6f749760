"""After a transaction that wrote only to a temporary table, a stream answers from the old schema."""

from rig import Stream, Verdict, World


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE entries(x)")
    s = Stream(t)
    s.do("CREATE TEMP TABLE scratch(a)", "SELECT * FROM entries")
    s.do("BEGIN", "SELECT 1" if w.control else "INSERT INTO scratch VALUES (1)")
    t.do("ALTER TABLE entries ADD COLUMN y REFERENCES entries")
    s.do("COMMIT")
    described = s.send({"type": "describe", "sql": "SELECT * FROM entries"}).json["results"][0]["response"]["result"]["cols"]
    keys = s.do("PRAGMA foreign_key_list(entries)")
    return len(described) == 2 and len(keys) == 1, f"the stream sees {len(described)} of 2 columns, and {len(keys)} of 1 foreign keys"
