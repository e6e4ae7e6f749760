"""A migration that 0.2.0 stored reads a missing column's name in double quotes as text.

The archive beside this file is a backup of a cluster of release 0.2.0, which had no tenant, and the migration below.
"""

import shutil
from pathlib import Path

from rig import Verdict, World

RENAME = """CREATE TABLE users(name); INSERT INTO users VALUES ('Ann'); UPDATE users SET name = "full_name";"""


def check(w: World) -> Verdict:
    c = w.cluster()
    if w.control:
        w.must(c, "migrate", "add", w.migration("1_rename", RENAME))
    else:
        place = w.path("backup")
        shutil.unpack_archive(Path(__file__).with_suffix(".tar.gz"), place)
        c.token = w.must(c, "backup", "restore-cluster", place).split()[0]
    names = c.tenant("acme").insist("SELECT name FROM users", seconds=5)
    assert names.good or "users" in names.error or "migration" in names.error, names
    return not names.good or names.rows != [("full_name",)], f"after the migration, a read of the names got {names}"
