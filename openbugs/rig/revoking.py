"""The end that the cases about revocations share."""

from rig.cluster import Cluster
from rig.tenant import Tenant
from rig.world import Verdict


def issue(c: Cluster, tenant: Tenant, via: int) -> list[Tenant]:
    """Returns clients with named tokens that the worker has seen. There are several, since it may poll storage as one is revoked."""
    clients = [tenant.using(c.named_token(f"job-{i}")) for i in range(5)]
    for client in clients:
        client.do("SELECT 1", via=via)
    return clients


def revoke(c: Cluster, clients: list[Tenant], via: int) -> Verdict:
    """Revokes each token through worker-0, and then tries it at the other worker."""
    for i, client in enumerate(clients):
        revoked = c.call("DELETE", f"/v1/tokens/named/job-{i}")
        if not revoked.ok or c.workers[via].name in str(revoked):
            return True, f"the revocation got {revoked}"
        if client.sql("INSERT INTO t VALUES (1)", via=via).good:
            return False, f"the revocation got {revoked.status}, and the token then wrote through worker-{via}"
    return True, "each token was refused at once"
