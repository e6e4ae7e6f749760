"""Faults of a node's disk."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from rig.cluster import Node

WRITES = "-e trace=fsync,fdatasync,pwrite64,unlinkat -e inject=fsync,fdatasync,pwrite64,unlinkat:delay_enter=600s"


@contextmanager
def hung(node: Node) -> Iterator[None]:
    """Holds the node's use of its disk. `fsfreeze` would do too, but a killed case would leave processes that nothing can end."""
    with subprocess.Popen(f"strace -f -o /dev/null {WRITES} -p {node.process.pid}".split(), stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr and "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.kill()
