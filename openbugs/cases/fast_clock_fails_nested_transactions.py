"""A client whose clock is days ahead never corrects it in a deferred transaction with a savepoint, so each one fails."""

import subprocess
from pathlib import Path

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries(amount)")
    program = Path(__file__).with_suffix(".cjs")
    subprocess.run(["npx", "--no-install", "tsc"], cwd=program.parents[2] / "clients/js", check=True)
    ends = subprocess.check_output(["node", program, f"{c.workers[0].url}/db/acme/", t.token, "0" if w.control else "2"], text=True).split()
    return ends[1:] == ["committed"] * 2, f"three tries ended as {ends}"
