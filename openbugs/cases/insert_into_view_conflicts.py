"""Blind inserts through a view conflict, if they commit out of order and a trigger adds to a balance."""

from rig import Stream, Verdict, World

SCHEMA = [
    "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance)",
    "INSERT INTO accounts VALUES (1, 0)",
    "CREATE TABLE lines(account, amount)",
    "CREATE TRIGGER sums AFTER INSERT ON lines BEGIN UPDATE accounts SET balance = balance + new.amount WHERE id = new.account; END",
    "CREATE VIEW postings AS SELECT account, amount FROM lines",
    "CREATE TRIGGER posts INSTEAD OF INSERT ON postings BEGIN INSERT INTO lines VALUES (new.account, new.amount); END",
]


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", *SCHEMA)
    errors = []
    for _ in range(5):
        streams = [Stream(t), Stream(t)]
        for stream in streams:
            stream.do("BEGIN CONCURRENT", f"INSERT INTO {'lines' if w.control else 'postings'} VALUES (1, 5)")
        errors += [error for stream in reversed(streams) if (error := stream.sql("COMMIT").error)]
    return not errors, f"{len(errors)} of 5 overtaken transactions failed: {errors[:1]}"
