"""After a write gets SQLITE_BUSY, the rest of its request stays on the old snapshot, even once the transaction has ended."""

from rig import Stream, Verdict, World


def check(w: World) -> Verdict:
    acme = w.cluster().tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES(1)")
    stream = Stream(acme)
    stream.do("BEGIN", "SELECT v FROM t")
    acknowledged = acme.insist("UPDATE t SET v = 2")
    assert acknowledged.good, acknowledged

    failing = [] if w.control else ["UPDATE t SET v = v + 10"]
    reply = stream.sql(*failing, "ROLLBACK", "SELECT v FROM t")
    assert w.control or "SQLITE_BUSY" in reply.error, reply
    txids = [r.headers["Paddock-Txid"] for r in (acknowledged, reply)]
    shown = reply.results[-1]
    right = shown == acme.do("SELECT v FROM t")
    return right, f"2 was acknowledged as txid {txids[0]}. A later read outside any transaction showed {shown} as {txids[1]}"
