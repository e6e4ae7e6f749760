"""The overload benchmark."""

import json

from rig.world import Verdict, World


def overload(w: World, flags: str, judged: str) -> Verdict:
    """Runs it once, and says whether one figure met its target."""
    (run,) = json.loads(w.must(None, "bench", "overload", "--runs", "1", "--json", *flags.split()))
    assert run["books"] == "ok", run
    figure = next(figure for figure in run["figures"] if figure["name"] == judged)
    return not figure.get("missed"), "{name}: {value:.0f}, where the target is {target}".format(**figure)
