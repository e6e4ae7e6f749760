"""Cases that are a Go test in a stricter form than it passes."""

import subprocess

from rig.world import Verdict


def go_test(package: str, name: str, failure: str, *flags: str) -> Verdict:
    """Runs the test, which may fail only with that text."""
    command = ["go", "test", "-count=1", "-tags", "faults", "paddock/internal/" + package, "-run", f"^{name}$", "-args", *flags]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    found = [line for line in done.stdout.splitlines() if failure in line]
    assert found or (done.returncode == 0 and "no tests to run" not in done.stdout), done.stdout[-2000:]
    return not found, found[0] if found else f"{name} passed"
