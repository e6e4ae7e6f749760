"""A tenant that goes to sleep while the retention is briefly raised keeps its history for that retention."""

import time

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()

    def retain(seconds: int) -> None:
        c.must("PUT", "/v1/settings", {"retention_s": seconds})

    retain(3)
    time.sleep(12)  # for the janitor's pass
    t = c.tenant("acme", "CREATE TABLE t(v)")
    txid = t.sql("INSERT INTO t VALUES ('secret')").headers["Paddock-Txid"]
    t.do("DELETE FROM t")
    retain(86400)
    time.sleep(12 if w.control else 0)
    c.must("POST", t.path + "/sleep")
    retain(3)
    time.sleep(25)
    retain(86400)  # which brings back nothing that is gone
    export = c.call("GET", f"{t.path}/export?at_txid={txid}")
    return export.status == 400, f"25 s into a retention of 3 s, an export from before got {export.status}"
