"""After a RELEASE inside a transaction, a concurrent one is given the same AUTOINCREMENT id, and may commit it."""

from rig import Stream, Verdict, World

INSERT = "INSERT INTO invoices(customer) VALUES (?) RETURNING id"


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE invoices(id INTEGER PRIMARY KEY AUTOINCREMENT, customer)")
    t.do((INSERT, ["old"]))
    first, second = Stream(t), Stream(t)
    ((one,),) = first.do("BEGIN IMMEDIATE", "SAVEPOINT nested", (INSERT, ["Ann"]))
    if not w.control:
        first.do("RELEASE nested")
    ((other,),) = second.do("BEGIN CONCURRENT", (INSERT, ["Bob"]))
    first.do("COMMIT")
    t.do("DELETE FROM invoices WHERE customer = 'Ann'")
    commit = second.sql("COMMIT")
    return one != other, f"Ann's invoice had the id {one}, and Bob's {other}, whose COMMIT got {commit}"
