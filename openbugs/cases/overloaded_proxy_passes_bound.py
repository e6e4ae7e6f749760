"""Through the proxy, requests to an overloaded cluster wait for over 10 s."""

from rig import Verdict, World
from rig.bench import overload


def check(w: World) -> Verdict:
    return overload(w, f"--cores 2 --duration 14s --tenants 1000 --via proxy --times {0.5 if w.control else 10}")
