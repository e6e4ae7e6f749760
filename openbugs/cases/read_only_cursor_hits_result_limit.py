"""A cursor that only reads gets RESPONSE_TOO_LARGE if its batch has BEGIN, COMMIT or a PRAGMA."""

import json

from rig import Verdict, World
from rig.hrana import series


def check(w: World) -> Verdict:
    c, query = w.cluster(), f"{series(100_000)} SELECT i FROM n"
    t = c.tenant("acme")
    c.limit(t, result_bytes=1 << 20)
    steps = [query] if w.control else ["BEGIN TRANSACTION READONLY", query, "COMMIT"]
    got = t.post({"batch": {"steps": [{"stmt": {"sql": sql}} for sql in steps]}}, to="cursor")
    assert got.ok, got
    lines = [json.loads(line) for line in got.body.splitlines()]
    rows, errors = sum(line.get("type") == "row" for line in lines), [line["error"] for line in lines if "error" in line]
    return rows == 100_000 and not errors, f"{rows} of 100000 rows came, with the errors {errors}"
