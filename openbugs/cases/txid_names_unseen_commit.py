"""A read in an open transaction gets the txid of a later commit, so a fork at its header has other rows than the read."""

from rig import Verdict, World
from rig.tenant import Stream


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t AS SELECT 1 AS v")
    report = Stream(t)
    report.do("BEGIN TRANSACTION READONLY", "SELECT count(*) FROM t")
    if not w.control:
        t.do("UPDATE t SET v = 2")
    read = report.sql("SELECT v FROM t")
    txid = int(read.headers["Paddock-Txid"])
    c.must("POST", t.path + "/fork", {"name": "copy", "at_txid": txid})
    forked = c.as_admin("copy").do("SELECT v FROM t")
    return forked == read.rows, f"the read got {read.rows} with txid {txid}, and a fork at that has {forked}"
