"""While a restore of the cluster is unfinished, `migrate status` says that a sweep is waking tenants, though none runs."""

from rig import Verdict, World
from rig.waiting import until

CLAIM = "A sweep is waking"


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("backup")
    place.mkdir()
    old.tenant("large", "CREATE TABLE t AS SELECT randomblob(1000000) AS v")
    old.must("POST", old.tenant("cold", "CREATE TABLE t(v)").path + "/sleep")
    w.must(old, "migrate", "add", w.migration("1_first", "CREATE TABLE added(v);"))
    w.must(old, "backup", "run", place)
    old.kill(*old.nodes)
    if not w.control:
        max(place.rglob("*"), key=lambda file: file.stat().st_size).unlink()

    c = w.cluster()
    restore = w.cli(c, "backup", "restore-cluster", place)
    assert (restore.code == 0) == w.control, restore
    c.token = restore.out.split()[0]
    c.show(c.as_admin("cold"))
    if (sweep := w.cli(c, "migrate", "sweep")).code != 0:
        assert "restor" in sweep.err, sweep
        return True, f"the sweep was refused: {sweep}"
    ended = until(lambda: CLAIM not in w.must(c, "migrate", "status"), 10, 0.5)
    state = c.show(c.as_admin("cold"))["state"]
    return ended or state != "cold", f"the tenant that was behind is {state}, and the status is: {w.must(c, 'migrate', 'status')}"
