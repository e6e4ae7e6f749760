"""A new group's own fetches overload an idle old group, and each refusal starts the batch again."""

import time

from rig import Verdict, World, each, slots, until


def check(w: World) -> Verdict:
    c, image = w.plan(stores=6).start(), slots.image(w, 0)
    # One small file each, all in the first batch of slots, as if the cluster had 160,000.
    assert all(each(lambda name: c.load(name, image).ok, slots.names_in(slots.MOVING[: slots.BATCH], 5000)))
    for store in c.stores[:3]:
        store.set_faults(read_delay=0 if w.control else 0.002)
    time.sleep(1)
    assert c.add_group().ok
    done = until(lambda: slots.moved(c) >= len(slots.MOVING), 40, 0.5)  # one read at a time would take 10 s
    return (
        done,
        f"{slots.moved(c)} of {len(slots.MOVING)} slots moved in 40 s, in {c.stores[3].log.count('will try again')} tries",
    )
