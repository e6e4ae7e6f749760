"""Running workers take writes on an old copy of storage that is swapped in within a few seconds."""

from rig import Verdict, World, each, until
from rig.copies import lose_a_row


def check(w: World) -> Verdict:
    c = w.plan(workers=6).start()
    t = lose_a_row(w, c, "acme", c.stores)

    def takes_a_write(via: int) -> bool:
        return until(
            lambda: t.sql("INSERT INTO t VALUES (3)", "SELECT count(*) FROM t WHERE a < 3", via=via).results == [[], [(1,)]], 8, 0.2
        )

    took = sum(each(takes_a_write, range(6)))
    return not took, f"{took} of 6 workers acknowledged a write on a copy that lacks a row"
