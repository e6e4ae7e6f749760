import contextlib
import os
import sqlite3

from styles import serve

db = sqlite3.connect(os.environ["NAME"])


@contextlib.contextmanager
def transaction():
    with db:
        db.execute("BEGIN")
        yield


@contextlib.contextmanager
def savepoint():
    db.execute("SAVEPOINT 'it''s'")
    try:
        yield
        db.execute("""RELEASE "IT'S" """)
    except BaseException:
        db.execute("ROLLBACK TRANSACTION TO SAVEPOINT [it's]")
        db.execute("RELEASE [it's]")
        raise


serve(
    savepoint if os.environ.get("BY_SAVEPOINT") else transaction,
    savepoint,
    lambda: db.execute("SELECT * FROM accounts WHERE id = ?", [1]).fetchall(),
    lambda *entry: db.execute("INSERT INTO entries(transfer, account_id, cents) VALUES (?, ?, ?)", entry),
    sqlite3.Error,
)
