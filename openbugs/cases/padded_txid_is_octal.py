"""`--at-txid 0100` restores txid 64."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(x)")
    for txid in range(2, 111):
        assert t.sql(f"INSERT INTO t VALUES ({txid})").headers["Paddock-Txid"] == str(txid)
    refused = w.cli(c, "tenant", "restore", "acme", "--at-txid", "100" if w.control else "0100").code
    last = t.do("SELECT max(x) FROM t")[0][0]
    return last == (110 if refused else 100), f"the tenant has the content of txid {last}"
