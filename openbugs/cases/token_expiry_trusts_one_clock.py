"""One worker's wrong clock lets expired tokens write, and gives new ones the wrong life everywhere."""

import time

from rig import Tenant, Verdict, World


def check(w: World) -> Verdict:
    c = w.plan(coordinators=3).start()
    t = c.tenant("acme", "CREATE TABLE t(v)")

    def skew(seconds: int) -> None:
        c.workers[0].set_faults(clock_skew=0 if w.control else seconds)
        time.sleep(8)

    def client(life: int, via: int) -> Tenant:
        return t.using(c.must("POST", t.path + "/tokens", {"expires_in_s": life}, via)["token"])

    expired, insert = client(1, via=1), "INSERT INTO t VALUES (1)"
    skew(-86400)
    seen = {
        "expired, at the slow worker": expired.sql(insert).status,
        "made there for an hour": client(3600, via=0).sql(insert, via=1).status,
    }
    skew(86400)
    brief = client(1, via=0)
    time.sleep(3)
    seen["made at the fast worker for a second, 3 s later"] = brief.sql(insert, via=1).status
    return list(seen.values()) == [401, 200, 401], f"writes with tokens got {seen}"
