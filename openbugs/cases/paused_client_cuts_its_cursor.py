"""A Go client that has stood still for over 15 s takes its healthy worker for silent, and cuts its own cursor."""

from rig import Verdict, World
from rig.gotest import go_run


def check(w: World) -> Verdict:
    c = w.cluster()
    end = go_run(__file__, c.workers[0].url, c.tenant("acme").token, "5" if w.control else "17")
    return end == "50000 <nil>", f"its rows and its error were {end}"
