"""A tenant with one long task gets less than an equal share of the CPU, beside tenants with many."""

from rig import Verdict, World
from rig.gotest import go_test


def check(w: World) -> Verdict:
    return go_test("worker/admit", "TestManyTasksGetATenantNoMore", "one task of 10 s took", "-share-slack", "1.6" if w.control else "1.02")
