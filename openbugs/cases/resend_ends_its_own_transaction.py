"""The resend of a request whose COMMIT failed waits for its own first send's transaction, and ends it."""

from rig import Stream, Verdict, World
from rig.tenant import new_key


def check(w: World) -> Verdict:
    t = w.cluster().tenant(
        "acme",
        "CREATE TABLE accounts(id INTEGER PRIMARY KEY)",
        "CREATE TABLE entries(account REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)",
    )
    s, script, key = Stream(t), {"type": "sequence", "sql": "BEGIN; INSERT INTO entries VALUES (7); COMMIT;"}, new_key()
    assert "FOREIGN KEY" in s.send(script, headers=key).error
    if not w.control:
        assert "FOREIGN KEY" in Stream(t).send(script, headers=key).error
    mended = s.sql("INSERT INTO accounts VALUES (7)", "COMMIT")
    return mended.good, f"mending the key and committing got {mended}"
