"""Release 0.4.0 has written a tenant in which 0.3.0 read abs(-0.0) as -0.0."""

from rig import Verdict, World
from rig.saved import imported

SYMPTOM = r"reads 0\.0"


def check(w: World) -> Verdict:
    t = imported(w, "negative-zero-0.3.0" if w.control else "negative-zero")
    negative = t.do("SELECT atan2(size, -1) < 0 FROM t WHERE rowid = 1") == [(1,)]
    return negative, f"the column reads {'-0.0' if negative else '0.0'}"
