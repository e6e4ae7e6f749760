"""Cases whose work is done in Go."""

import subprocess
from pathlib import Path


def go_run(case: str, *args: str) -> str:
    """Runs the program that lies beside a case's file, and returns what it printed."""
    return subprocess.check_output(["go", "run", Path(case).with_suffix(".go"), *args], text=True).strip()
