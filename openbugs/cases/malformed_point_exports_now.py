"""An export with a malformed point silently gives the present."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme")
    txid = t.sql("CREATE TABLE t AS SELECT 'then' AS x").headers["Paddock-Txid"]
    t.do("UPDATE t SET x = 'now'")
    exports = {end: c.call("GET", f"{t.path}/export?at_txid={txid}{end}") for end in ([""] if w.control else [";", "%", "%2"])}
    wrong = [end for end, got in exports.items() if got.status != 400 and w.query(got.body, "SELECT x FROM t") != [("then",)]]
    return not wrong, f"a point with these at its end gave the present: {wrong}"
