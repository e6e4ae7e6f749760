"""When others overload a worker, its light tenants' requests fail too."""

from rig import Verdict, World
from rig.bench import overload


def check(w: World) -> Verdict:
    load = f"--tenants 20 --via writer --duration 2s --mbit 1 --peak 350 --times {0.3 if w.control else 10}"
    return overload(w, load, "light tenants' failed requests")
