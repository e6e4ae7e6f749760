"""In the simulation, a writer that is cut off from storage fills its standbys' logs, and they then don't take over."""

from rig import Verdict, World
from rig.gotest import go_test


def check(w: World) -> Verdict:
    return go_test("lab/sim", "TestPromisesHold", "from being served", "-trace", "1" if w.control else "12287")
