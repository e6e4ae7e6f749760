"""A cluster whose nodes are processes of the real program."""

import os
import shutil
import signal
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from rig import web
from rig.hrana import Statement
from rig.system import firewall, sh
from rig.tenant import Tenant
from rig.waiting import until
from rig.web import Body, Reply, retry

# The nodes and commands get no other settings.
ENV = {
    "PATH": os.defpath,
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


@dataclass
class Node:
    name: str
    folder: Path
    port: int  # for its peers, with the next two. It is also the process's group id, by which the firewall knows its packets.
    argv: list[str] = field(default_factory=list)
    process: subprocess.Popen[bytes] = field(init=False)

    @property
    def http(self) -> int:
        return self.port + 5

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.http}"

    @property
    def running(self) -> bool:
        return self.process.poll() is None

    def start(self) -> None:
        with self.folder.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen(self.argv, env=ENV, stdout=log, stderr=log, group=self.port)

    def kill(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.process.send_signal(how)
        self.process.wait()

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WNOWAIT)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def restore_disk(self) -> None:
        shutil.rmtree(self.folder)
        self.folder.with_suffix(".copy").rename(self.folder)

    def is_ready(self) -> bool:
        return web.send(self.http, "GET", "/readyz", "", timeout=10).ok

    def starts(self) -> bool:
        """Starts a worker, and says whether it gets ready or exits."""
        self.start()
        assert until(lambda: not self.running or self.is_ready(), 60), f"{self.name} neither serves nor exits"
        return self.running


def addresses(nodes: Sequence[Node]) -> str:
    return ",".join(f"{node.name}=127.0.0.1:{node.port}" for node in nodes)


class Cluster:
    """Its nodes run once `start` is called."""

    def __init__(self, binary: str, folder: Path, port: int, flags: Sequence[str], groups: int, bucket: str = "") -> None:
        folder.mkdir()
        ports = iter(range(port, port + 1000, 10))
        self.workers, self.stores, self.coordinators = (
            [Node(f"{role}-{i}", folder / f"{role}-{i}", next(ports)) for i in range(count)]
            for role, count in (("worker", 3), ("store", 3 * groups), ("coordinator", 1))
        )
        self.nodes = self.coordinators + self.stores + self.workers
        # A connection is marked with the node that dialled it. Clients' are left alone, since the machine can track only so many.
        firewall("output", [f"ct state new meta skgid {node.port} ct mark set {node.port}" for node in self.nodes])
        firewall("output", [f"tcp {end} {node.http} notrack" for node in self.nodes for end in ("sport", "dport")], priority="raw")

        def configure(node: Node, more: str) -> None:
            at = f"127.0.0.1:{node.port}"
            common = f"--name {node.name} --domain {node.name} --dir {node.folder} --peer-listen {at} --peer-advertise {at}"
            shared = f"--secret-file {folder}/secret --coordinators {addresses(self.coordinators)}"
            node.argv = [binary, node.name.partition("-")[0], *f"{common} {shared} {more}".split()]

        where = f"--storage {bucket}" if bucket else f"--stores {addresses(self.stores[:3])}"
        for node in self.workers:
            sizes = f"--workers-on-host {len(self.workers)} --memory 1GiB"
            configure(node, f"{where} --listen 127.0.0.1:{node.http} --url {node.url} {sizes} --balance=false {' '.join(flags)}")
        for i, node in enumerate(self.stores):
            configure(node, f"{where} --metrics-listen 127.0.0.1:{node.http} --group {addresses(self.stores[i - i % 3 :][:3])}")
        for node in self.coordinators:
            etcd, raft = f"127.0.0.1:{node.port + 1}", f"127.0.0.1:{node.port + 2}"
            configure(node, f"--etcd-listen {etcd} --etcd-advertise {etcd} --raft-listen {raft} --raft-advertise {raft}")

        keys = ["--secret-file", f"{folder}/secret"]
        with (folder / "init.log").open("ab") as log:  # it ends by itself once the stores run
            subprocess.Popen([binary, "init", *keys, *where.split()], env=ENV, stdout=log, stderr=log)
        assert until((folder / "secret.id").exists, 60), (folder / "init.log").read_text()
        self.token = subprocess.check_output([binary, "admin-token", *keys], env=ENV, text=True).strip()

    def start(self) -> "Cluster":
        for node in self.nodes:
            node.start()
        self.await_well()
        return self

    def kill(self, *nodes: Node) -> None:
        """Kills the nodes at once: none runs long enough to see another's connections close."""
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        for node in nodes:
            node.kill()

    def copy_disks(self, *nodes: Node) -> None:
        """Copies the nodes' directories as of one moment, for `restore_disk`."""
        for node in nodes:
            node.pause()
        for node in nodes:
            shutil.rmtree(node.folder.with_suffix(".copy"), ignore_errors=True)
            sh(f"cp -a {node.folder} {node.folder.with_suffix('.copy')}")
        for node in nodes:
            node.resume()

    def go_back(self) -> None:
        """Starts the nodes, which are off, on the stores' copies, by the guide's steps before `accept-loss`."""
        for store in self.stores:
            store.restore_disk()
        for worker in self.workers:
            (worker.folder / "cluster" / "mark").unlink(missing_ok=True)
        for node in self.nodes:
            node.start()
        assert until(lambda: all(worker.is_ready() for worker in self.workers), 60)

    def call(
        self, method: str, path: str, body: Body = None, via: int = 0, headers: dict[str, str] | None = None, timeout: float = 40
    ) -> Reply:
        """Calls a worker with the admin token."""
        return web.send(self.workers[via].http, method, path, self.token, body, headers, timeout)

    def must(self, method: str, path: str, body: Body = None, via: int = 0) -> Any:
        """Makes a call that must succeed, and returns its JSON. One that is refused for now is sent again."""
        reply = retry(lambda: self.call(method, path, body, via), (429, 503), 30)
        assert reply.ok, f"{method} {path} got {reply}"
        return reply.json if reply.body else None

    def status(self, via: int = 0) -> Any:
        reply = self.call("GET", "/v1/status", via=via)
        return reply.json if reply.ok else {"redundant": False, "summary": str(reply), "problems": [{"what": "no status"}]}

    def told(self, via: int = 0) -> str:
        """Returns what the status says, in words."""
        status = self.status(via)
        return " ".join([status["summary"], *(problem["what"] for problem in status["problems"])])

    def is_well(self) -> bool:
        return all(worker.is_ready() for worker in self.workers) and (status := self.status())["redundant"] and not status["problems"]

    def await_well(self) -> None:
        assert until(self.is_well, 90, 0.2), self.told()

    def as_admin(self, name: str) -> Tenant:
        return Tenant(name, self.token, [worker.http for worker in self.workers])

    def tenant(self, name: str, *statements: Statement, on: int | None = 0) -> Tenant:
        """Creates a tenant with a token of its own, which that worker writes, and runs the statements."""
        tenant = self.as_admin(name)
        self.must("PUT", tenant.path)
        if on is not None:
            self.move(tenant, on)
        tenant = tenant.using(self.must("POST", tenant.path + "/tokens")["token"])
        if statements:
            tenant.do(*statements)
        return tenant

    def move(self, tenant: Tenant, to: int) -> None:
        reply = retry(lambda: self.call("POST", tenant.path + "/move", {"to": self.workers[to].name}), (409, 429, 503, 504), 30)
        assert reply.ok, f"the move of {tenant.name} got {reply}"

    def show(self, tenant: Tenant, via: int = 0) -> Any:
        return self.must("GET", tenant.path, via=via)

    def await_standbys(self, tenant: Tenant) -> None:
        assert until(lambda: len(self.show(tenant).get("standbys") or []) == 2, 30), self.show(tenant)
        self.await_well()
