"""In the simulation, a worker that is cut off from storage, and has heard of no other, fails requests."""

from rig import Verdict, World
from rig.gotest import go_test


def check(w: World) -> Verdict:
    return go_test("lab/sim", "TestPromisesHold", "fail a request", "-trace", "331", f"-unannounced={not w.control}")
