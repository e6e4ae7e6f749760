"""The status says that all is well, while the certificate that a worker shows its clients has expired."""

import socket
import ssl
import subprocess
from pathlib import Path

from rig import Verdict, World
from rig.waiting import until

EXPIRED = 10  # OpenSSL's code


def check(w: World) -> Verdict:
    root = subprocess.check_output(["go", "env", "GOROOT"], text=True).strip()
    since = [] if w.control else ["--start-date", "Jan 1 00:00:00 2020"]
    generator = w.path("generate_cert.go")
    generator.write_text((Path(root) / "src/crypto/tls/generate_cert.go").read_text())
    subprocess.run([f"{root}/bin/go", "run", generator, "--host", "127.0.0.1", "--ca", *since], cwd=w.folder, check=True)
    cert, key = w.folder / "cert.pem", w.folder / "key.pem"

    c = w.plan()
    worker = c.workers[2]
    worker.argv = [arg.replace("http://", "https://") for arg in worker.argv] + ["--tls-cert", str(cert), "--tls-key", str(key)]
    for node in c.nodes:
        node.start()

    def handshake() -> str:
        try:
            with socket.create_connection(("127.0.0.1", worker.http), 10) as plain:
                ssl.create_default_context(cafile=cert).wrap_socket(plain, server_hostname="127.0.0.1").close()
        except ssl.SSLCertVerificationError as error:
            assert error.verify_code == EXPIRED, error
            return "expired"
        except OSError:
            return ""
        return "valid"

    seen = until(handshake, 60)
    assert seen == ("valid" if w.control else "expired"), seen
    assert until(lambda: worker.name in w.cli(c, "node", "list").out, 60, 0.5), c.told()
    until(lambda: "certificate" in c.told(), 10, 0.5)
    assert until(lambda: "certificate" in c.told() or "All is well" in c.told(), 60, 0.5), c.told()
    told = c.told()
    return ("certificate" in told) == (seen == "expired"), f"{worker.name}'s certificate is {seen}, and the status says: {told}"
