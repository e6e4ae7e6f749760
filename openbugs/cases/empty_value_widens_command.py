"""Some commands take an empty flag for none."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c, hosts = w.cluster(), w.path("hosts")
    c.tenant("acme")
    hosts.write_text("127.0.0.1\n127.0.0.2\n127.0.0.3\n")
    plan, token = ["fleet", "plan", str(hosts), "--out", str(w.path("plan"))], ["tenant", "token", "acme", "--expires-in"]
    commands = (
        [[*token, "500ms"]] if w.control else [[*plan, "--storage", ""], [*plan, "--", "--tls-cert", "", "--tls-key", ""], [*token, "0s"]]
    )
    taken = [args[-2:] for args in commands if w.cli(c, *args).code == 0]
    return not taken, f"these were taken: {taken}"
