"""Release 0.4.0 has imported a file whose first row has the default 1.10."""

from rig import Verdict, World
from rig.saved import imported

SYMPTOM = r"reads \[\('1\.1',\)\]"


def check(w: World) -> Verdict:
    rows = imported(w, "tariff" if w.control else "imported-tariff").do("SELECT tariff FROM t WHERE id = 1")
    return rows == [("1.10",)], f"the file's 1.10 reads {rows}"
