"""Text that is pasted at the shell's prompt is stored altered, with no error."""

import os
import pty
import subprocess
import time

from rig import Cluster, Tenant, Verdict, World, background, until


def paste(w: World, c: Cluster, t: Tenant, text: str) -> str | None:
    """Returns what was stored, or None if the shell refused it."""
    keyboard, terminal = pty.openpty()
    subprocess.Popen([w.binary, "shell", t.name], env=w.env(c), stdin=terminal, stdout=terminal, stderr=terminal, start_new_session=True)
    screen = bytearray()

    def show() -> None:
        while data := os.read(keyboard, 65536):
            screen.extend(data)

    background(show)
    assert until(lambda: b"> " in screen, 20), screen
    data = f"INSERT INTO notes VALUES ('{text}');".encode()
    with open(keyboard, "wb", closefd=False) as keys:
        keys.write(b"\x1b[200~" + data + b"\x1b[201~" if b"\x1b[?2004h" in screen else data)  # as a terminal does, if asked to
    for _ in range(100):
        time.sleep(0.2)
        os.write(keyboard, b"\r")
        if rows := t.do("DELETE FROM notes RETURNING text"):
            return str(rows[0][0])
        if b"Error" in screen:
            return None
    raise AssertionError(screen[-500:])


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE notes(text)")
    texts = ["a\tb\t\tc", "two\nlines"] if w.control else ["caf\ufffd au lait", "page 1\fpage 2", "a \x1b[1mbold\x1b[0m word"]
    altered = {text: got for text in texts if (got := paste(w, c, t, text)) not in (text, None)}
    return not altered, f"these were altered: {altered!a}"
