"""On saturated links, requests wait for over 10 s when a worker is killed."""

from rig import Verdict, World
from rig.bench import overload


def check(w: World) -> Verdict:
    load = "--mbit 4 --peak 1400 --times 3" if w.control else "--mbit 1 --peak 350 --times 10"
    return overload(w, f"--tenants 20 --via writer --duration 2s --kill {load}")
