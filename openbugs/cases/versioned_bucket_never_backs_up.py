"""With storage in a versioned bucket of SeaweedFS, a backup never ends, and a listing repeats tenants."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from rig import Verdict, World, until
from rig.cluster import ENV
from rig.web import connect

PORTS = {"s3": 8333, "filer": 8340, "volume": 8350, "master": 8360}
VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
NAMES = ["alpha", "beta", "gamma"]
PATIENCE_S = 15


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


def check(w: World) -> Verdict:
    ENV.update(AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any", AWS_EC2_METADATA_DISABLED="true")
    with seaweed(w.path("weed")):
        assert w.control or put("/books?versioning", VERSIONING)
        c = w.plan()
        c.nodes = c.coordinators + c.workers
        for worker in c.workers:
            at = worker.argv.index("--stores")
            worker.argv[at : at + 2] = ["--storage", f"s3://books?endpoint=http://127.0.0.1:{PORTS['s3']}"]
        c.start()
        for name in NAMES:
            c.tenant(name, "CREATE TABLE t(v)", on=None)
        first = c.must("GET", "/v1/tenants?limit=2")
        listed = [t["name"] for t in first["tenants"] + c.must("GET", f"/v1/tenants?after={first['next']}")["tenants"]]

        place = w.path("backups")
        place.mkdir()
        backup = subprocess.Popen([w.binary, "backup", "run", place], env=w.env(c), stdout=subprocess.DEVNULL)
        until(lambda: backup.poll() is not None, PATIENCE_S)
        ended = f"still runs after {PATIENCE_S} s" if backup.returncode is None else f"exited with {backup.returncode}"
        return backup.returncode == 0 and listed == NAMES, f"two pages list {listed}, and the backup {ended}"
