"""After a call that has left a temporary table, the next call of a pool of libsql-client-go is refused."""

from rig import Verdict, World
from rig.web import Reply

SYMPTOM = r"SQLITE_MISUSE.*your pool has dropped"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    index = 0

    def send(sql: str) -> Reply:
        """Sends back the highest replication_index that it has been given, as that client's connection does."""
        nonlocal index
        reply = t.post({"requests": [{"type": "execute", "stmt": {"sql": sql, "replication_index": index}}]})
        assert reply.ok, reply
        if reply.good:
            index = max(index, int(reply.json["results"][0]["response"]["result"].get("replication_index", 0)))
        return reply

    assert send("SELECT 1" if w.control else "CREATE TEMP TABLE scratch(v)").good
    reply = send("INSERT INTO t VALUES (1)")
    assert reply.good or "your pool has dropped" in str(reply.json), reply
    return reply.good, f"the pool's next call got {reply}"
