"""Files that Drizzle has applied run again once each has gained a last newline, unless the first is named 0000."""

import hashlib
import json
import sqlite3
from contextlib import closing

from rig import Verdict, World

FILES = [
    "CREATE TABLE IF NOT EXISTS entries(amount);--> statement-breakpoint\nCREATE TABLE IF NOT EXISTS notes(text);",
    "UPDATE entries SET amount = amount * 100;",
]


def check(w: World) -> Verdict:
    c, file, folder = w.cluster(), w.path("acme.db"), w.path("drizzle")
    tags = [f"000{i}_step" if w.control else f"2025010{i + 1}120000_step" for i in range(len(FILES))]
    (folder / "meta").mkdir(parents=True)
    (folder / "meta" / "_journal.json").write_text(json.dumps({"entries": [{"idx": i, "tag": tag} for i, tag in enumerate(tags)]}))
    with closing(sqlite3.connect(file, autocommit=True)) as db:
        db.execute("CREATE TABLE __drizzle_migrations(id SERIAL PRIMARY KEY, hash text NOT NULL, created_at numeric)")
        for tag, sql in zip(tags, FILES, strict=True):
            db.executescript(sql)
            db.execute("INSERT INTO __drizzle_migrations(hash) VALUES (?)", [hashlib.sha256(sql.encode()).hexdigest()])
            (folder / f"{tag}.sql").write_text(sql + "\n")
        db.execute("INSERT INTO entries VALUES (500)")
    w.must(c, "tenant", "import", "acme", file)
    w.must(c, "migrate", "add", folder)
    amounts = c.as_admin("acme").do("SELECT amount FROM entries")
    return amounts == [(500,)], f"500 cents became {amounts}"
