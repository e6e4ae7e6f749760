"""A keyed transaction that is lost to a move uses up its key, and can never be run again."""

from rig import Reply, Stream, Verdict, World, execute
from rig.tenant import new_key


def check(w: World) -> Verdict:
    c = w.cluster()
    t, key = c.tenant("acme", "CREATE TABLE entries(cents)"), new_key()

    def keyed(baton: str | None, *statements: str) -> Reply:
        return t.post({"keyed_transaction": True, "baton": baton, "requests": [*map(execute, statements)]}, headers=key)

    def pay(move: bool) -> str:
        begun = keyed(None, "BEGIN IMMEDIATE")
        if begun.error or not begun.json["baton"]:
            return begun.error
        s, credit = Stream(t, baton=begun.json["baton"]), ["INSERT INTO entries VALUES (100)"]
        s.do("INSERT INTO entries VALUES (-100)")
        if move:
            c.move(t, 1)
        if w.control:  # the last INSERT doesn't travel with the COMMIT
            s.sql(credit.pop())
        return keyed(s.baton, *credit, "COMMIT").error

    assert "STREAM_EXPIRED" in pay(move=True)
    rerun, rows = pay(move=False), t.do("SELECT * FROM entries")
    return rows == [(-100,), (100,)], f"the rerun got {rerun!r}, and the rows are {rows}"
