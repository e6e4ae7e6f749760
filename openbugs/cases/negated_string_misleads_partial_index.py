"""A partial index has a negated string in its condition. The control has the number that it stands for."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    condition = "-2.0" if w.control else "-'2.0'"
    t = w.cluster().tenant(
        "acme",
        "CREATE TABLE t(a, k TEXT)",
        f"CREATE INDEX some ON t(a) WHERE k = {condition}",
        "INSERT INTO t VALUES (1, '-2'), (1, '-2.0')",
    )
    found = t.do("SELECT k FROM t WHERE a = 1 AND k = -2")
    return found == [("-2",)], f"k = -2 found {found}"
