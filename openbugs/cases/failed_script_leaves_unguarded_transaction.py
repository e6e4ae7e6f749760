"""Behind a gateway that hides its URL, serverless forgets the transaction of a failed script, and commits the rest."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    headers = {"Host": "gateway", "X-Real-IP": "192.0.2.1"}

    def script(sql: str, baton: str | None) -> str | None:
        requests = [{"type": "sequence", "sql": sql}, {"type": "get_autocommit"}]
        reply = t.post({"baton": baton, "requests": requests}, headers=headers)
        assert reply.ok and not reply.json["base_url"], reply
        baton = reply.json["baton"]
        return baton

    baton = script("BEGIN; INSERT INTO t VALUES (-7); SELECT nonsense; COMMIT", None)
    baton = script("INSERT INTO t VALUES (7)", baton if w.control else None)  # it drops its baton after any failed request
    script("COMMIT", baton)
    [(total,)] = t.do("SELECT total(v) FROM t")
    return total == 0, f"the rows add up to {total}"
