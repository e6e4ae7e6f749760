import contextlib
import os

from sqlalchemy import exc, text
from sqlalchemy.orm import Session
from styles import serve
from tenants import engine_for

db = Session(engine_for("acme")) if os.environ.get("POOLED") else engine_for("acme").connect()


@contextlib.contextmanager
def transaction():  # which begins by itself
    if os.environ.get("FRESH"):  # so that it is the engine's first connection
        db.bind.dispose()
        engine_for.cache_clear()
        db.bind = engine_for("acme")
    try:
        yield
        db.commit()
    except BaseException:
        db.rollback()
        raise


serve(
    transaction,
    db.begin_nested,
    lambda: os.environ.get("BLIND") or db.execute(text("SELECT * FROM accounts WHERE id = :id"), {"id": 1}).all(),
    lambda n, account, cents: db.execute(
        # Python begins no transaction of its own for this.
        text("WITH e AS (SELECT :n, :account, :cents) INSERT INTO entries(transfer, account_id, cents) SELECT * FROM e"),
        {"n": n, "account": account, "cents": cents},
    ),
    exc.DBAPIError,
)
