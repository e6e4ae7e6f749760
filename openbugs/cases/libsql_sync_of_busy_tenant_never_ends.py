"""A sync that asks until there is nothing new, as libSQL's does, never ends if its tenant commits in each round trip."""

from rig import Verdict, World, web

SYMPTOM = r"hadn't ended"
FRAME = 24 + 4096
CALLS = 200


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    t = cluster.tenant("acme", "CREATE TABLE t(v)")

    def get(path: str) -> web.Reply:
        return web.retry(lambda: web.send(t.ports[0], "GET", "/db/acme" + path, cluster.token), (429, 503), 30)

    generation, frame = get("/info").json["current_generation"], 1
    assert get(f"/export/{generation}").ok
    t.do("INSERT INTO t VALUES (0)")
    for calls in range(1, CALLS + 1):
        reply = get(f"/sync/{generation}/{frame}/{frame + 128}")  # which outlasts the refusals that fail the real client's sync
        if reply.ok:
            assert reply.body and len(reply.body) % FRAME == 0, reply
            frame += len(reply.body) // FRAME
        elif reply.json["generation"] > generation:
            generation, frame = generation + 1, 1
        else:
            return True, f"the sync ended after {calls} calls"
        if not w.control:
            t.do(f"INSERT INTO t VALUES ({calls})")
    return False, f"the sync hadn't ended after {CALLS} calls"
