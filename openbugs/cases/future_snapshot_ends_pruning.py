"""One backup with a clock that is ahead stops pruning until that date."""

from rig import Verdict, World
from rig.backups import plant


def check(w: World) -> Verdict:
    c, place = w.cluster(), w.path("place")
    old = [plant(place, day, c) for day in range(2, 14)]
    plant(place, 1 if w.control else -365, c)
    c.tenant("acme", "CREATE TABLE t(x)")
    runs = [w.cli(c, "backup", "run", place) for _ in range(2)]
    left = sum(file.exists() for file in old)
    return left <= 7 or runs[0].code != 0, f"a run gave {runs[0]}; {left} of 12 old snapshots are left, and at most 7 should be"
