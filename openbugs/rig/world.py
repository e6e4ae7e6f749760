"""What a case is given."""

import itertools
import subprocess
from dataclasses import dataclass
from pathlib import Path

from rig.cluster import ENV, Cluster, Node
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

    def plan(self, *flags: str, groups: int = 1, bucket: str = "") -> Cluster:
        """Returns a cluster that hasn't started. The flags are its workers'."""
        return Cluster(self.binary, self.path("cluster"), next(self.ports), flags, 0 if bucket else groups, bucket)

    def cluster(self, *flags: str) -> Cluster:
        return self.plan(*flags).start()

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

    def proxy(self, cluster: Cluster) -> Node:
        """Starts one, and returns once it serves."""
        proxy = Node("proxy", self.path("proxy"), next(self.ports))
        proxy.argv = [self.binary, "proxy", "--url", cluster.workers[0].url, "--listen", f"127.0.0.1:{proxy.http}"]
        proxy.start()
        assert until(proxy.is_ready, 30), "the proxy doesn't serve"
        return proxy
