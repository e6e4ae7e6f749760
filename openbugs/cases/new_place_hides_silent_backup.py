"""The status forgets a continuous backup that has died, once another starts in a second place."""

import time

from rig import Verdict, World, backup, until

SILENT_S = 20


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.tenant("acme", "CREATE TABLE t(v)")

    def lag() -> float:
        return float((cluster.must("GET", "/v1/status").get("backup_lag") or {}).get("seconds", -1))

    first = backup.start(w, cluster, w.path("far"), "--follow")
    assert until(lambda: 0 <= lag() < 10, 90, 0.5), cluster.told()
    first.kill()
    assert until(lambda: lag() > SILENT_S, 90, 0.5), cluster.told()
    if not w.control:
        backup.start(w, cluster, w.path("near"), "--follow")
    began = time.monotonic()
    forgotten = until(lambda: 0 <= lag() < SILENT_S, 20, 0.5)
    silent = SILENT_S + time.monotonic() - began
    return not forgotten, f"with one place {silent:.0f} s behind, the status gave a lag of {lag():.0f} s, and said: {cluster.told()}"
