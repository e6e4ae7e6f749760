"""When stock clients flood saturated links, light tenants' requests fail too."""

from rig import Verdict, World
from rig.bench import overload


def check(w: World) -> Verdict:
    load = f"--tenants 250 --via any --duration 14s --mbit 4 --peak 1400 --kill --times {0.1 if w.control else 10}"
    return overload(w, load, "light tenants' failed requests")
