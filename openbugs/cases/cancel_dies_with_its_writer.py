"""A cancelled write commits after all, if its writer dies before the refusal has left."""

from typing import Any

from rig import Verdict, World, background, hrana, until
from rig.system import firewall, sh


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    cluster.await_standbys(t)
    writer, forwarder, _ = cluster.workers

    def running() -> Any:
        return cluster.must("GET", t.path + "/activity").get("running")

    write = background(lambda: t.sql(f"{hrana.series(1e7)} INSERT INTO t SELECT sum(i) FROM n", via=1, timeout=90))
    until(lambda: running() or write.done(), 30, 0.02)
    if not w.control:
        firewall("output", [f"meta skgid {writer.port} ct mark {forwarder.port} drop"], priority="1")
    cancel = cluster.call("POST", t.path + "/cancel", {"all": True})
    if w.control:
        write.result()
    cluster.kill(writer)
    if not w.control:
        sh("nft flush chain ip faults output_1")

    reply = write.result()
    if not (cancel.ok and cancel.json.get("running")):
        return not w.control, f"this run shows nothing, since the cancel got {cancel}"
    [(rows,)] = t.do("SELECT count(*) FROM t", via=1)
    return rows == 0, f"the cancelled INSERT got {reply}, and the table has {rows} rows"
