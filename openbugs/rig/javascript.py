"""Applications on the stock clients."""

import subprocess
from pathlib import Path

CLIENTS = Path(__file__).parents[2] / "clients/js"


def run(program: str, *args: str | Path) -> str:
    """Returns the last line that a module prints. Its arguments begin at process.argv[1]."""
    return subprocess.check_output(["node", "--input-type=module", "-e", program, *args], cwd=CLIENTS, text=True).splitlines()[-1]
