"""A `backup restore` that is cut off after its upload leaves the tenant without its limits, and can't be repeated."""

import contextlib
import socket
import subprocess

from rig import Verdict, World, background

LIMITS = {"database_bytes": 50_000_000_000}


def carry(source: socket.socket, sink: socket.socket, cut: bool) -> None:
    with contextlib.suppress(OSError):
        while (data := source.recv(1 << 16)) and not (cut and data.startswith(b"HTTP/1.1 201")):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def relay(listener: socket.socket, port: int, cut: bool) -> None:
    """Loses the answer to a creation, if cut is set."""

    def connect(client: socket.socket) -> None:
        worker = socket.create_connection(("127.0.0.1", port))
        background(lambda: carry(client, worker, False))
        background(lambda: carry(worker, client, cut))

    while True:
        connect(listener.accept()[0])


def check(w: World) -> Verdict:
    c, place = w.cluster(), w.path("backups")
    c.must("PUT", c.tenant("acme", "CREATE TABLE t(v)").path + "/limits", LIMITS)
    place.mkdir()
    w.must(c, "backup", "run", place)

    listener = socket.create_server(("127.0.0.1", 9000))
    background(lambda: relay(listener, c.workers[0].http, not w.control))
    restore = ["backup", "restore", str(place), "acme", "--as", "rescued"]
    subprocess.run([w.binary, *restore, "--url", "http://127.0.0.1:9000"], env=w.env(c), capture_output=True)
    again = w.cli(c, *restore)
    limits = c.must("GET", "/v1/tenants/rescued")["limits"]
    return limits == LIMITS, f"the tenant has the limits {limits}, and a second run gave {again}"
