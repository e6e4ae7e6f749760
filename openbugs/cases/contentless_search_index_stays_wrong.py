"""Release 0.4.0 has replaced 50.7 by 50.3 in an FTS5 table with no content."""

from rig import Verdict, World
from rig.saved import imported

SYMPTOM = r"finds \[\(1,\)\]"


def check(w: World) -> Verdict:
    t = imported(w, "replaced-float")
    if w.control:
        t.do("INSERT INTO s(s) VALUES('delete-all')", "INSERT INTO s(rowid, total) VALUES(1, 50.3)")
    assert t.do("SELECT rowid FROM s('3')") == [(1,)]
    rows = t.do("SELECT rowid FROM s('7')")
    return not rows, f"a search for the old digit finds {rows}"
