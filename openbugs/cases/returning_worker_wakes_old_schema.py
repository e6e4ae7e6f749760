"""A worker that has just regained storage wakes cold tenants with the old schema, after `migrate add` has returned."""

import time

from rig import Verdict, World, each
from rig.network import cut
from rig.system import sh


def check(w: World) -> Verdict:
    c = w.cluster()
    w.must(c, "migrate", "add", w.migration("1_first", "CREATE TABLE t(a);"))
    tenants = [c.tenant(f"t{i}", "SELECT 1", on=None) for i in range(30)]
    for t in tenants:
        c.sleep(t)
    if not w.control:
        cut([c.workers[2]], c.others(c.workers[2]))
    time.sleep(5)
    if (added := w.cli(c, "migrate", "add", w.migration("2_notes", "CREATE TABLE notes(a);"))).code:
        return True, f"the command gave {added}"
    if not w.control:  # the coordinators, which would pass the news on, return last
        sh("nft flush chain ip faults input_0")
        cut([c.workers[2]], c.coordinators)
    old = sum(each(lambda t: "no such table" in t.insist("SELECT * FROM notes", via=2).error, tenants, 30))
    return not old, f"{old} of 30 tenants had the old schema"
