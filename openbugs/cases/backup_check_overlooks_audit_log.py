"""A backup that has lost its audit log passes its check."""

from rig import Verdict, World, backup, until


def check(w: World) -> Verdict:
    cluster, place = w.cluster(), w.path("place")
    follower = backup.start(w, cluster, place, "--follow")

    def copy_event_of(name: str) -> None:
        cluster.must("PUT", cluster.as_admin(name).path)
        assert until(lambda: name in w.cli(None, "backup", "audit", place).out, 90, 1), f"no event of {name} was copied"

    copy_event_of("acme")
    bundles = list((place / "audit").iterdir())
    copy_event_of("bolt")
    w.must(cluster, "backup", "run", place)
    follower.terminate()
    follower.wait()
    for bundle in [] if w.control else bundles:
        bundle.unlink(missing_ok=True)
    audit, checked = w.cli(None, "backup", "audit", place), w.cli(None, "backup", "check", place)
    return "acme" in audit.out or checked.code != 0, f"`backup check` gave {checked}, and `backup audit` {audit}"
