"""Faults of a node's disk."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from rig.cluster import Node

WAITS_FOR_DISK = "fsync,fdatasync,pwrite64,unlinkat"


@contextmanager
def hung(node: Node) -> Iterator[None]:
    """Holds the node's writes to its disk. `fsfreeze` would do too, but a killed case would leave processes that nothing can end."""
    hold = f"-e trace={WAITS_FOR_DISK} -e inject={WAITS_FOR_DISK}:delay_enter=600s"
    with subprocess.Popen(f"strace -f -o /dev/null {hold} -p {node.process.pid}".split(), stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr and "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.kill()
