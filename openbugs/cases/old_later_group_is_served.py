"""Running workers serve an old copy of a later group of stores."""

import time

from rig import Verdict, World, each, slots, until
from rig.copies import lose_a_row


def check(w: World) -> Verdict:
    c = w.plan(stores=6).start()
    assert c.add_group().ok
    assert until(lambda: slots.moved(c) >= len(slots.MOVING), 60)
    t = lose_a_row(w, c, slots.names_in(slots.MOVING, 1)[0], c.stores[3:], outage=12)
    time.sleep(12)
    counts = each(lambda via: t.sql("SELECT count(*) FROM t", via=via).results[0], range(3))
    return [(1,)] not in counts, f"after 2 rows were acknowledged, the workers count {[str(count)[:8] for count in counts]}"
