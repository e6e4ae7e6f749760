"""An FTS5 setting that was rolled back orders the searches of later streams."""

from rig import Verdict, World

BEST = "SELECT rowid FROM docs('apple') ORDER BY rank LIMIT 1"


def check(w: World) -> Verdict:
    c = w.cluster()
    change = "INSERT INTO docs(title) VALUES ('x')" if w.control else "INSERT INTO docs(docs, rank) VALUES ('rank', 'bm25(100.0, 1.0)')"
    for i in range(5):  # with unlike tables, so that they share no connection
        t = c.tenant(f"t{i}", f"CREATE VIRTUAL TABLE docs USING fts5(title, body, n{i})")
        before = t.do("INSERT INTO docs(rowid, title, body) VALUES (1, 'apple', 'pear plum fig'), (2, 'pear', 'apple apple apple')", BEST)
        t.do("BEGIN", change, "ROLLBACK")
        assert not t.do("SELECT v FROM docs_config WHERE k = 'rank'")
        if any(t.do(BEST) != before for _ in range(20)):
            return False, "a later stream ranked by the setting that was rolled back"
    return True, "every search had the same best row"
