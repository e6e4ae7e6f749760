"""A request that reads its transaction's snapshot, fails to write and ends the transaction names a later commit than it shows."""

from rig import Verdict, World
from rig.tenant import Stream

READ = "SELECT v FROM t"


def check(w: World) -> Verdict:
    c = w.cluster()
    acme = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
    report = Stream(acme)
    snapshot = report.sql("BEGIN", READ).headers["Paddock-Txid"]
    acme.do("UPDATE t SET v = 2")
    write = [] if w.control else ["UPDATE t SET v = 3"]  # which gets SQLITE_BUSY
    reply = report.sql(READ, *write, "ROLLBACK")
    named = reply.headers["Paddock-Txid"]
    c.must("POST", acme.path + "/fork", {"name": "copy", "at_txid": int(named)})
    forked = c.as_admin("copy").do(READ)
    return forked == reply.results[0], f"the snapshot of txid {snapshot} showed {reply.results[0]} as txid {named}, whose fork has {forked}"
