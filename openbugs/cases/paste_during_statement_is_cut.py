"""A long line that is pasted while the shell's prompt runs a statement is cut short, and runs."""

import os
import pty
import subprocess
import time
from contextlib import suppress

from rig import Verdict, World, background, until
from rig.hrana import series

MARKS_ON, MARKS_OFF = b"\x1b[?2004h", b"\x1b[?2004l"
DOOMED = range(10000, 11000)


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries(id INTEGER PRIMARY KEY)", f"{series(12000)} INSERT INTO entries SELECT i FROM n")
    terminal, its_end = pty.openpty()
    subprocess.Popen([w.binary, "shell", "acme"], env=w.env(c), stdin=its_end, stdout=its_end, stderr=its_end)
    screen = bytearray()

    def watch() -> None:
        with suppress(OSError):
            while more := os.read(terminal, 65536):
                screen.extend(more)

    def marking() -> bool:
        return screen.rfind(MARKS_ON) > screen.rfind(MARKS_OFF)

    def paste(text: str) -> None:
        keys = text.replace("\n", "\r").encode()
        os.write(terminal, b"\x1b[200~" + keys + b"\x1b[201~" if marking() else keys)

    background(watch)
    assert until(marking, 20), screen
    paste(f"{series(2e7)} SELECT count(*) FROM n;\n")
    assert until(lambda: not marking(), 20, 0.01), screen
    time.sleep(0.2)
    if w.control:
        assert until(marking, 40), screen
    paste(f"DELETE FROM entries WHERE rowid IN ({','.join(map(str, DOOMED))}\n);\n")
    assert until(marking, 40), screen
    time.sleep(3)
    gone = set(range(1, 12001)) - {row[0] for row in t.do("SELECT id FROM entries")}
    return gone in (set(), set(DOOMED)), f"{len(gone)} rows were deleted, of which the DELETE did not name {sorted(gone - set(DOOMED))}"
