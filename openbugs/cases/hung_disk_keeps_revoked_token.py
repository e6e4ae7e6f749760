"""A worker whose disk hangs stops reading the cluster record, and so goes on taking a token whose revocation it missed."""

import time
from contextlib import nullcontext

from rig import Verdict, World, disk, network, web
from rig.system import sh


def check(w: World) -> Verdict:
    c = w.cluster()
    sick = c.workers[0]
    scopes = {"scopes": ["create", "tenants"]}
    token = c.must("PUT", "/v1/tokens/named/leaked", scopes)["token"]
    time.sleep(1)
    with nullcontext() if w.control else disk.hung(sick):
        c.must("PUT", "/v1/tokens/named/other", scopes, via=1)  # any change of the record will do
        time.sleep(2)
        network.cut([sick], c.nodes)
        revoked = c.call("DELETE", "/v1/tokens/named/leaked", via=1)
        assert revoked.status == 504, revoked
        sh("nft flush chain ip faults input_0")
        time.sleep(25)
        shown = c.call("GET", "/v1/tenants", timeout=5)
        assert shown.ok, f"the worker doesn't reach storage: {shown}"
        listed = web.send(sick.http, "GET", "/v1/tenants", token, timeout=5)
        created = web.send(sick.http, "PUT", "/v1/tenants/intruder", token, timeout=5)
    right = listed.status == created.status == 401
    return right, f"25 s after the cut, the revoked token's listing got {listed.status}, and its create {created.status}"
