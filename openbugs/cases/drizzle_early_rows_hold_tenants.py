"""Drizzle's rows from before the cluster's first migration hold a tenant, if the files are named by timestamps."""

import hashlib
import sqlite3
from contextlib import closing

from rig import Verdict, World

FILES = ["CREATE TABLE entries(amount);", "ALTER TABLE entries ADD due;", "ALTER TABLE entries ADD memo;"]


def check(w: World) -> Verdict:
    c, file = w.cluster(), w.path("acme.db")
    with closing(sqlite3.connect(file, autocommit=True)) as db:
        db.execute("CREATE TABLE __drizzle_migrations(id SERIAL PRIMARY KEY, hash text NOT NULL, created_at numeric)")
        for sql in FILES[:2]:
            db.execute(sql)
            db.execute("INSERT INTO __drizzle_migrations(hash) VALUES (?)", [hashlib.sha256(sql.encode()).hexdigest()])
    w.must(c, "tenant", "import", "acme", file)
    for i in (1, 2):
        w.must(c, "migrate", "add", w.migration(f"000{i}_step" if w.control else f"2025010{i}120000_step", FILES[i]))
    reply = c.as_admin("acme").sql("SELECT memo FROM entries")
    return reply.good, f"the new column gives {reply}, and these are held: {c.must('GET', '/v1/migrations')['held']}"
