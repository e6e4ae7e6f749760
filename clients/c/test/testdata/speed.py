"""Times a point read and an ORM's transaction, one at a time, on each database that is named."""

import random
import sqlite3
import statistics
import sys
import time

import psycopg
from sqlalchemy import QueuePool, create_engine, event
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

ACCOUNTS = 1000


class Base(DeclarativeBase):
    pass


class Account(Base):
    __tablename__ = "accounts"
    id: Mapped[int] = mapped_column(primary_key=True)
    balance: Mapped[int]


class Entry(Base):
    __tablename__ = "entries"
    id: Mapped[int] = mapped_column(primary_key=True)
    account_id: Mapped[int]
    cents: Mapped[int]


def connect(name):
    """Returns a plain connection, its query, and an engine. Both kinds of transaction lock what they read."""
    if name.startswith("paddock:"):
        engine = create_engine("sqlite://", creator=lambda: sqlite3.connect(name, isolation_level=None), poolclass=QueuePool)
        event.listen(engine, "begin", lambda connection: connection.exec_driver_sql("BEGIN IMMEDIATE"))
        return sqlite3.connect(name), "SELECT balance FROM accounts WHERE id = ?", engine
    engine = create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(name))
    return psycopg.connect(name, autocommit=True), "SELECT balance FROM accounts WHERE id = %s", engine


def read(db, query, engine):
    assert db.execute(query, [random.randint(1, ACCOUNTS)]).fetchone()


def transfer(db, query, engine):
    with Session(engine) as session, session.begin():
        for account_id, cents in zip(random.sample(range(1, ACCOUNTS + 1), 2), (-5, 5), strict=True):
            session.get_one(Account, account_id, with_for_update=True).balance += cents
            session.add(Entry(account_id=account_id, cents=cents))


databases = {label: connect(name) for label, name in (argument.split("=", 1) for argument in sys.argv[1:])}
for _, _, engine in databases.values():
    Base.metadata.drop_all(engine)
    Base.metadata.create_all(engine)
    with Session(engine) as session, session.begin():
        session.add_all(Account(id=i + 1, balance=0) for i in range(ACCOUNTS))
for work in read, transfer:
    for _ in range(3):
        for label, database in databases.items():
            waits, cpu, end = [], time.process_time(), time.monotonic() + 1.5
            while (start := time.monotonic()) < end:
                work(*database)
                waits.append(1e6 * (time.monotonic() - start))
            cpu, centiles = 1e6 * (time.process_time() - cpu) / len(waits), statistics.quantiles(waits, n=100)
            print(
                f"{work.__name__:9}{label:14} p50 {centiles[49]:6.0f} µs   p99 {centiles[98]:6.0f} µs   client's CPU {cpu:5.0f} µs",
                flush=True,
            )
for db, _, _ in databases.values():
    assert db.execute("SELECT sum(balance) FROM accounts").fetchone()[0] == 0
