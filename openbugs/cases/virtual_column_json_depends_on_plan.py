"""A virtual column's JSON becomes a string under a GROUP BY. The control wraps it in json()."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(n, list AS (json_array(n)))", "INSERT INTO t VALUES (1)")
    column = "json(list)" if w.control else "list"
    plain, grouped = (t.do(f"SELECT json_array({column}) FROM t {rest}") for rest in ("", "GROUP BY list"))
    return plain == grouped, f"the query gave {plain}, and {grouped} with a GROUP BY"
