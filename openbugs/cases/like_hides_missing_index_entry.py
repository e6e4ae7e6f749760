"""Release 0.3.0 has left a row out of a partial index, by its inexact `pow`. A sensitive LIKE would have left it out too."""

from rig import Verdict, World
from rig.saved import imported


def check(w: World) -> Verdict:
    t = imported(w, "small-loans")
    if w.control:
        t.do("REINDEX small")
    count = "SELECT count(*) FROM t {} WHERE kind LIKE 'loan%' AND pow(amount, 1.5) <= 1000"
    assert t.do(count.format("NOT INDEXED")) == [(2,)]
    rows = t.do(count.format("INDEXED BY small"))
    return rows == [(2,)], f"of 2 rows, the index has {rows}"
