"""Cases whose work is done in Go."""

import subprocess
from pathlib import Path

from rig.world import Verdict


def go_test(package: str, name: str, failure: str, *flags: str) -> Verdict:
    """Runs a test in a stricter form than it passes. It may fail only with that text."""
    command = ["go", "test", "-count=1", "-tags", "faults", "paddock/internal/" + package, "-run", f"^{name}$", "-args", *flags]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    found = [line for line in done.stdout.splitlines() if failure in line]
    assert found or (done.returncode == 0 and "no tests to run" not in done.stdout), done.stdout[-2000:]
    return not found, found[0] if found else f"{name} passed"


def go_run(case: str, *args: str) -> str:
    """Runs the program that lies beside a case's file, and returns what it printed."""
    return subprocess.check_output(["go", "run", Path(case).with_suffix(".go"), *args], text=True).strip()
