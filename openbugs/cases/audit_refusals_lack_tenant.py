"""The audit log doesn't say which tenant a refused SQL request was for, and omits 401s on shared connections."""

from rig import Verdict, World, until, web


def check(w: World) -> Verdict:
    c = w.cluster()
    t, port = c.tenant("acme"), c.workers[0].http
    for token in c.named_token("ops", "tenants"), c.tenant("other").token:
        refused = web.send(port, "GET", t.path + "/export", token) if w.control else t.using(token).sql("SELECT 1")
        assert refused.status in (401, 403), refused
    upgrade = {"Upgrade": "paddock-mux/1", "Connection": "Upgrade"}
    assert web.send(port, "GET", "/v1/status" if w.control else "/v1/mux", "not-a-token", headers=upgrade).status == 401

    def counts() -> list[int]:
        return [sum(event.get("count", 1) for event in c.audit(query) if event["status"] in (401, 403)) for query in ("", "tenant=acme")]

    return until(lambda: counts() == [3, 2], 5), "the log has {} of 3 refusals, and {} of the 2 on acme".format(*counts())
