"""A read that opens a transaction doesn't ignore its key, and gets an old answer."""

from rig import Stream, Verdict, World
from rig.tenant import new_key


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE items(id)")
    read, key = ("BEGIN TRANSACTION READONLY", "SELECT count(*) FROM items"), None if w.control else new_key()
    assert Stream(t).sql(*read, headers=key).rows == [(0,)]
    t.do("INSERT INTO items VALUES (1)")
    count = Stream(t).sql(*read, headers=key).rows
    return count == [(1,)], f"after an INSERT, the read counted {count}"
