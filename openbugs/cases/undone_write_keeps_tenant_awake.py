"""A request that writes and then rolls back keeps its tenant from sleeping for five minutes."""

from rig import CLOSE, Stream, Verdict, World, hrana, until


def check(w: World) -> Verdict:
    c = w.cluster("--idle-after", "2s")
    acme = c.tenant("acme", "CREATE TABLE t(v)")
    stream, write = Stream(acme), "INSERT INTO t VALUES(1)"
    stream.do("BEGIN CONCURRENT", write)
    reply = stream.send(*map(hrana.execute, ["ROLLBACK"] if w.control else [write, "ROLLBACK"]), CLOSE)
    assert reply.ok and stream.baton is None, reply
    slept = until(lambda: c.show(acme)["state"] == "cold", 20, 0.5)
    return bool(slept), f"after its only stream was closed, the tenant {'slept' if slept else 'was open for ten times --idle-after'}"
