"""One of four busy failure domains falls silent, and requests wait for over 5 s."""

from rig import Verdict, World
from rig.figures import measure


def check(w: World) -> Verdict:
    figures = measure(w, f"overload --workers 4 --tenants 3000 --duration 24s --times 0.66 {'' if w.control else '--pause'}")
    longest_s = figures["longest wait for an answer or a refusal, ms"] / 1000
    return longest_s <= 5, f"at two thirds of the peak, the longest wait was {longest_s:.1f} s, where the aim is 5 s"
