"""Many kinds of heavy work at once take a worker past its --memory."""

from rig import Verdict, World
from rig.figures import measure

MEMORY_MB = 512


def check(w: World) -> Verdict:
    work = "sorts" if w.control else "blobs,crowd,giants,indexes,readers,snapshots,sorts,uploads,writes"
    peak = measure(w, f"month-end --memory-mb {MEMORY_MB} --percent 50 --case {work}")["a worker's peak memory, MB"]
    return peak <= MEMORY_MB, f"a worker with {MEMORY_MB} MB took {peak:.0f}"
