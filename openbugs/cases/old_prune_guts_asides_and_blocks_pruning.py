"""A copy that was set aside loses its layer, as in a prune by release 0.4.0. It is still listed, and later prunes fail."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster, place = w.cluster(), w.path("place")
    place.mkdir()
    for name in ("acme", "bolt"):
        cluster.tenant(name, "CREATE TABLE t(v)")
    w.must(cluster, "backup", "run", place)
    w.must(cluster, "tenant", "delete", "acme", "--yes")
    w.must(cluster, "backup", "run", place)

    layers = list((place / "layers").iterdir())  # with no continuous backup, only that copy has any
    assert layers, "nothing was set aside"
    for layer in [] if w.control else layers:
        layer.unlink()
    prune = w.cli(None, "backup", "prune", place)
    return prune.code == 0, f"the next prune gave {prune}"
