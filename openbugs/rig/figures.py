"""The figures of any benchmark."""

import json

from rig.world import World


def measure(w: World, scenario: str) -> dict[str, float]:
    """Runs a scenario, given with its flags, once. Its books must be right."""
    (run,) = json.loads(w.must(None, "bench", *scenario.split(), "--runs", "1", "--json"))
    assert run["books"] == "ok", run
    return {figure["name"]: figure["value"] for figure in run["figures"]}
