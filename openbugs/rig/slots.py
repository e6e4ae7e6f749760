"""Where tenants' names fall among the stores' slots, for the cases that add a second group."""

import itertools
from collections.abc import Sequence

from rig.cluster import Cluster
from rig.world import World

MASK = 2**64 - 1


def slot(name: str) -> int:
    """Returns the XXH64 of a name of under eight bytes, modulo the number of slots."""
    p1, p2, p3, p5 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 2870177450012600261
    data = name.encode()

    def rotate(x: int, by: int) -> int:
        return (x << by | x >> 64 - by) & MASK

    h = p5 + len(data)
    if len(data) >= 4:
        h, data = (rotate(h ^ int.from_bytes(data[:4], "little") * p1 & MASK, 23) * p2 + p3) & MASK, data[4:]
    for byte in data:
        h = rotate(h ^ byte * p5 & MASK, 11) * p1 & MASK
    h = (h ^ h >> 33) * p2 & MASK
    h = (h ^ h >> 29) * p3 & MASK
    return (h ^ h >> 32) % 4096


def moves(slot: int) -> bool:
    """Says whether the jump hash gives a slot to the second of two groups."""
    return (1 << 31) // ((((slot * 2862933555777941757 + 1) & MASK) >> 33) + 1) < 2


MOVING = list(filter(moves, range(4096)))  # in the order in which they move


def names_in(slots: Sequence[int], count: int, letter: str = "t") -> list[str]:
    wanted = set(slots)
    return list(itertools.islice((name for i in range(10**6) if slot(name := f"{letter}{i}") in wanted), count))


def moved(c: Cluster) -> int:
    return c.metric(c.stores[3:], "paddock_store_slots_moved_total")


def image(w: World, mib: int) -> bytes:
    """Returns an SQLite file of so many MiB that don't compress."""
    return w.database("CREATE TABLE t(a);" + "INSERT INTO t VALUES (randomblob(1 << 20));" * mib).read_bytes()
