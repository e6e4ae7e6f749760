"""A statement that outlasts a pause of storage rolls its transaction back silently, and the rest commits."""

import signal
import time

from rig import Stream, Verdict, World, background

# The filler keeps the full-text table's pages out of what the first statements fetch.
BOOKS = """CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance); INSERT INTO accounts VALUES (1, 1000), (2, 1000);
    CREATE TABLE filler AS SELECT randomblob(3000000); CREATE VIRTUAL TABLE notes USING fts5(text);
    INSERT INTO filler VALUES (randomblob(3000000));"""


def check(w: World) -> Verdict:
    c = w.cluster()
    assert c.load("acme", w.database(BOOKS).read_bytes()).ok
    s = Stream(t := c.as_admin("acme"))
    s.via = int(s.sql("BEGIN IMMEDIATE", "UPDATE accounts SET balance = balance - 100 WHERE id = 1").headers["Paddock-Writer"][-1])
    time.sleep(1)
    for store in c.stores:
        store.process.send_signal(signal.SIGSTOP)
    look = background(lambda: s.sql("PRAGMA quick_check(notes)"))
    time.sleep(3 if w.control else 10)
    for store in c.stores:
        store.process.send_signal(signal.SIGCONT)
    assert look.result().ok, look.result()
    s.sql("UPDATE accounts SET balance = balance + 100 WHERE id = 2")
    s.sql("COMMIT")
    total = t.do("SELECT sum(balance) FROM accounts")[0][0]
    return total == 2000, f"after a transfer, the balances add up to {total} of 2000"
