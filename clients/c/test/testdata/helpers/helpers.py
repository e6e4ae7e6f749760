"""Checks the manual's engine_for and env.py."""

import contextlib

import alembic.config
from sqlalchemy import exc, text
from tenants import engine_for

alembic.config.main(["-q", "-x", "tenant=acme", "upgrade", "head"])
with engine_for("acme").connect() as db:
    assert db.scalar(text("PRAGMA foreign_keys")) == 1
    db.execute(text("CREATE TABLE notes(account REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)"))
    db.commit()
    with contextlib.suppress(exc.IntegrityError):
        db.execute(text("INSERT INTO notes VALUES (99)"))
        db.commit()
with engine_for("acme").connect().execution_options(isolation_level="AUTOCOMMIT") as db:
    db.execute(text("INSERT INTO notes VALUES (1)"))
with engine_for("acme").connect() as db:
    db.execute(text("INSERT INTO notes VALUES (2)"))
