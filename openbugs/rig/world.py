"""What a case is given."""

import itertools
import sqlite3
import subprocess
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from rig import web
from rig.cluster import ENV, Cluster, Node
from rig.hrana import Rows
from rig.s3 import S3
from rig.waiting import until

Verdict = tuple[bool, str]  # whether all was right, and what was seen


@dataclass
class Ran:
    code: int
    out: str
    err: str

    def __str__(self) -> str:
        return f"exit {self.code}: {' | '.join((self.out + self.err).strip().splitlines())[-300:]}"


class World:
    def __init__(self, binary: str, folder: Path, control: bool) -> None:
        self.binary, self.folder = binary, folder
        self.control = control  # the case is to leave out its trigger, and then be right
        self.numbers, self.ports = itertools.count(), itertools.count(10000, 1000)

    def path(self, name: str) -> Path:
        """Returns a path that is not in use."""
        return self.folder / f"{next(self.numbers)}-{name}"

    def plan(
        self, *flags: str, workers: int = 3, stores: int = 3, coordinators: int = 1, s3: S3 | None = None, secret: str = ""
    ) -> Cluster:
        """Returns a cluster that hasn't started. The flags are its workers'."""
        counts = workers, 0 if s3 else stores, coordinators
        return Cluster(self.binary, self.path("cluster"), next(self.ports), flags, counts, s3.url if s3 else "", secret)

    def cluster(self, *flags: str, s3: S3 | None = None, secret: str = "") -> Cluster:
        return self.plan(*flags, s3=s3, secret=secret).start()

    def proxy(self, *workers: Node) -> int:
        """Starts `paddock proxy`, and returns its port."""
        port, urls = next(self.ports), ",".join(worker.url for worker in workers)
        subprocess.Popen([self.binary, "proxy", "--url", urls, "--listen", f"127.0.0.1:{port}"], env=ENV, stderr=subprocess.DEVNULL)
        assert until(lambda: web.send(port, "GET", "/readyz", "").ok, 30), "the proxy is not ready"
        return port

    def env(self, cluster: Cluster | None) -> dict[str, str]:
        """Returns the environment of an operator's commands."""
        return (
            ENV
            | {"TMPDIR": str(self.folder)}
            | ({"PADDOCK_URL": cluster.workers[0].url, "PADDOCK_TOKEN": cluster.token} if cluster else {})
        )

    def cli(self, cluster: Cluster | None, *args: str | Path, stdin: str = "") -> Ran:
        done = subprocess.run([self.binary, *args], env=self.env(cluster), cwd=self.folder, input=stdin.encode(), capture_output=True)
        return Ran(done.returncode, done.stdout.decode(), done.stderr.decode())

    def must(self, cluster: Cluster | None, *args: str | Path) -> str:
        """Runs a command that must succeed, and returns its output."""
        ran = self.cli(cluster, *args)
        assert ran.code == 0, f"{args}: {ran}"
        return ran.out

    def migration(self, name: str, sql: str) -> Path:
        """Writes a migration's file."""
        folder = self.path("migrations")
        folder.mkdir()
        file = folder / f"{name}.sql"
        file.write_bytes(sql.encode())
        return file

    def database(self, script: str) -> Path:
        """Makes an SQLite file."""
        file = self.path("database")
        with closing(sqlite3.connect(file, isolation_level=None)) as db:
            db.executescript(script)
        return file

    def query(self, database: bytes, sql: str) -> Rows:
        file = self.path("export")
        file.write_bytes(database)
        with closing(sqlite3.connect(file)) as db:
            return db.execute(sql).fetchall()
