"""Transactions go through a standby, from a caller on another machine, and select the raw result of fts5_locale()."""

import time

from rig import Stream, Verdict, World

BORROWS = {"Paddock-Clock": f"{1:016x}-{1:016x}-0", "Paddock-Borrow": "1"}


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE VIRTUAL TABLE search USING fts5(body)")
    cluster.await_standbys(t)
    query = "SELECT length(fts5_locale('en', 'word'))" if w.control else "SELECT hex(fts5_locale('en', 'word'))"
    for _ in range(30):  # the standby needs a moment for its copy
        s = Stream(t, via=1)
        s.sql("BEGIN IMMEDIATE", headers=BORROWS)
        assert s.sql(query, headers=BORROWS).good
        if error := s.sql("COMMIT", headers=BORROWS).error:
            return False, error
        time.sleep(0.1)
    return True, "all 30 committed"
