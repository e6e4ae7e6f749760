"""A keyed batch whose BEGIN is conditional leaves no receipt, so its resend runs a write that the first send skipped."""

from rig import CLOSE, Stream, Tenant, Verdict, World
from rig.hrana import Json


def step(sql: str, condition: str = "", of: int = 0) -> Json:
    return {"stmt": {"sql": sql}, "condition": {"type": condition, "step": of} if condition else None}


def check(w: World) -> Verdict:
    c, probe, insert = w.cluster(), step("SELECT * FROM gate"), "INSERT INTO t VALUES (1)"
    shapes = [
        [probe, step("BEGIN", "ok"), step(insert, "ok", 1), step("COMMIT", "ok", 2)],
        [probe, step("BEGIN", "error"), step(insert, "ok")],
    ]

    def send(t: Tenant, steps: list[Json]) -> list[bool]:
        s = Stream(t)
        answer = s.send({"type": "batch", "batch": {"steps": steps}}, headers={"Idempotency-Key": "once"}).json
        s.send(CLOSE)
        return [result is not None for result in answer["results"][0]["response"]["result"]["step_results"]]

    for i, steps in enumerate([[probe, step(insert, "ok")]] if w.control else shapes):
        t = c.tenant(f"t{i}", "CREATE TABLE t(x)")
        first = send(t, steps)
        t.do("CREATE TABLE gate(x)")
        second, rows = send(t, steps), t.do("SELECT * FROM t")
        if first != second or rows:
            return False, f"the steps that ran were {first}, and in the resend {second}, which left the rows {rows}"
    return True, "each resend got the first answer"
