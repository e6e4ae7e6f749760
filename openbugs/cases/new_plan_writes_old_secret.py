"""After the secret is replaced as the manual says, the next `fleet plan` writes the leaked one back."""

import os

from rig import Verdict, World


def check(w: World) -> Verdict:
    hosts, fleet, new = w.path("hosts"), w.path("fleet"), os.urandom(32).hex()
    hosts.write_text("127.0.0.1\n127.0.0.2\n127.0.0.3\n")
    w.must(None, "fleet", "plan", hosts, "--out", fleet)
    for file in [*fleet.glob("hosts/*/secret"), *[fleet / "secret"] * w.control]:
        file.write_text(new + "\n")
    hosts.write_text(hosts.read_text() + "127.0.0.4\n")
    second = w.cli(None, "fleet", "plan", hosts, "--out", fleet)
    assert second.code == 0 or "secret" in second.err, second  # a refusal that names the secret is right
    stale = sum(file.read_text().strip() != new for file in fleet.glob("hosts/*/secret"))
    return not stale, f"the next plan exited {second.code}, and {stale} hosts have the old secret"
