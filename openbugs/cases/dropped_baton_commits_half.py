"""An application on @tursodatabase/serverless that carries on after a timeout commits the rest of its transaction alone."""

import subprocess
from pathlib import Path

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries(amount)")
    program = Path(__file__).with_suffix(".cjs")
    subprocess.run(["node", program, f"{c.workers[0].url}/db/acme", t.token, "error" if w.control else "timeout"], check=True)
    rows = t.do("SELECT amount FROM entries ORDER BY amount")
    return rows in ([], [(-5,), (5,)]), f"a transaction of -5 and 5 left {rows}"
