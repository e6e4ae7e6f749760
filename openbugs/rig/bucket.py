"""Storage in the bucket `books` of a SeaweedFS server, whose program `weed` must be on PATH."""

import contextlib
import random
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from rig.cluster import ENV, Cluster
from rig.waiting import until
from rig.web import connect

FIRST = 4000 + 4 * random.randrange(1000)  # its sockets in /tmp are named after its ports, and other cases share that folder
PORTS = {name: FIRST + i for i, name in enumerate(["s3", "filer", "volume", "master"])}


def put(path: str, body: bytes = b"") -> bool:
    with contextlib.suppress(OSError), contextlib.closing(connect(PORTS["s3"])) as conn:
        conn.request("PUT", path, body)
        return conn.getresponse().status == 200
    return False


@contextlib.contextmanager
def seaweed(folder: Path) -> Iterator[None]:
    folder.mkdir()
    flags = "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.electionTimeout=500ms"
    flags += " -master.heartbeatInterval=100ms -master.volumeSizeLimitMB=1024 -volume.max=32 -filer.localSocket=filer.sock"
    flags += " -s3 -s3.localSocket=s3.sock -s3.iam=false -s3.port.iceberg=0"
    argv = [shutil.which("weed") or "weed", "-logtostderr", *flags.split(), *(f"-{name}.port={port}" for name, port in PORTS.items())]
    server = subprocess.Popen(argv, cwd=folder, env={"HOME": str(folder)}, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    try:
        assert until(lambda: put("/books"), 60), "SeaweedFS didn't start"
        assert until(lambda: all(put("/books/ready", b"ready") for _ in range(5)), 60), "SeaweedFS takes no writes"
        yield
    finally:
        server.kill()
        for name, port in PORTS.items():  # no flag moves these
            Path(f"/tmp/seaweedfs-{name}-grpc-{port + 10000}.sock").unlink(missing_ok=True)


def use_bucket(c: Cluster, port: int) -> Cluster:
    """Replaces the stores of a cluster that hasn't started."""
    ENV.update(AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any", AWS_EC2_METADATA_DISABLED="true")
    c.nodes, c.stores = c.coordinators + c.workers, []
    for worker in c.workers:
        at = worker.argv.index("--stores")
        worker.argv[at : at + 2] = ["--storage", f"s3://books?endpoint=http://127.0.0.1:{port}"]
    return c
