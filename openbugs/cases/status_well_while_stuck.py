"""`paddock status` says that all is well while a migration is stuck."""

import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.cluster()
    w.must(c, "migrate", "add", w.migration("1_init", "CREATE TABLE entries(ref, amount);"))
    tenants = {
        "2_ref": c.tenant("a", "INSERT INTO entries VALUES ('x', 1), ('x', 2)"),
        "3_amount": c.tenant("b", "INSERT INTO entries VALUES ('x', 1), ('y', 1)", on=1 if w.control else 0),
    }
    w.must(c, "migrate", "add", w.migration("2_ref", "CREATE UNIQUE INDEX by_ref ON entries(ref);"), "--paused")
    w.cli(c, "migrate", "add", w.migration("3_amount", "CREATE UNIQUE INDEX by_amount ON entries(amount);"))
    w.cli(c, "migrate", "resume", "2_ref")
    assert until(lambda: len(c.must("GET", "/v1/migrations")["failures"]) == 2, 20)
    time.sleep(4)
    named = [name for name in tenants if name in c.told()]
    for name in named:  # the operator mends all that the status names
        tenants[name].do("DELETE FROM entries WHERE rowid = 2")
        w.cli(c, "migrate", "retry", name)
    well = w.cli(c, "status", "--wait", "10s").code == 0
    stuck = [failure["migration"] for failure in c.must("GET", "/v1/migrations").get("failures") or []]
    return not (stuck and well), f"the status named {named} of two failed migrations, and then said {c.told()!r} with {stuck} stuck"
