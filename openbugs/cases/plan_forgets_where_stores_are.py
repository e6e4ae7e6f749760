"""After two hosts have been replaced in turn, a plan from the first list moves two stores of a group back, and is accepted."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    hosts, out = w.path("hosts"), w.path("fleet")

    def plan(*numbers: int) -> int:
        hosts.write_text("".join(f"127.0.0.{n}\n" for n in numbers))
        return w.cli(None, "fleet", "plan", hosts, "--out", out).code

    steps = [(4, 5, 3)] if w.control else [(1, 2, 3), (4, 2, 3), (4, 5, 3)]
    assert not any(plan(*step) for step in steps)
    code = plan(1, 2, 3)
    return code != 0, f"a plan that moves the stores from hosts 4, 5 and 3 exits with {code}"
