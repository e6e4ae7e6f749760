"""Faults on the links between nodes. Clients still reach every worker."""

import queue
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from rig.cluster import Node


def forever(work: Callable[..., None], *args: object) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


class Distance:
    """Delays what goes to some nodes, and what comes back."""

    seconds = 0.0

    def add(self, node: Node) -> None:
        """Puts a relay at the address of a node that has yet to start."""
        behind = node.port + 3
        node.argv[node.argv.index("--peer-listen") + 1] = f"127.0.0.1:{behind}"
        forever(self.accept, socket.create_server(("127.0.0.1", node.port)), behind)

    def accept(self, listener: socket.socket, port: int) -> None:
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for source, target in (near, far), (far, near):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                way: queue.Queue[tuple[float, bytes]] = queue.Queue()
                forever(self.take, source, way)
                forever(self.give, way, target)

    def take(self, source: socket.socket, way: queue.Queue[tuple[float, bytes]]) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 20):
                way.put((time.monotonic() + self.seconds, data))
        way.put((0, b""))

    def give(self, way: queue.Queue[tuple[float, bytes]], target: socket.socket) -> None:
        with suppress(OSError):
            for due, data in iter(way.get, (0, b"")):
                time.sleep(max(0, due - time.monotonic()))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
