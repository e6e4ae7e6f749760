"""An older SQLite has added a column to an export, whose mark then applies to that column too."""

from rig import Verdict, World
from rig.saved import imported


def check(w: World) -> Verdict:
    rows = imported(w, "edited-unmarked-export" if w.control else "edited-export").do("SELECT rate FROM t")
    return rows == [("2.50",)], f"the file's 2.50 reads {rows}"
