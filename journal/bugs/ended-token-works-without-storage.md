# An ended token works until the term ends at a worker that hears from no node that knows

Status: open
Area: access
Severity: leak

- Symptom: An ended token works at one worker for up to 30 s, or an hour if its coordinators are cut off too
- Trigger: That worker reaches no node that knows of its end, and nor does etcd
- Remedy: Stop the workers that the failed command names

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A worker is cut off from storage and from the worker that revokes a named token. The command fails and names it. The token still writes there. The case shows the first seconds.

**Cause.** A worker checks tokens by its last cluster record until its term ends. That takes 30 s, or up to `--outlast-storage` while coordinators renew it.

**What was fixed.** The token used to work for the whole hour while the coordinators renewed the term. A worker without storage now [asks them, the stores and other workers](../endings.md), and refuses the token within seconds
(`TestAWorkerWhoseTermTheCoordinatorsRenewHearsOfARevocation`). The hour then remained with the operator's own etcd, which couldn't be asked. Now the latest endings are in etcd too, where any node that knows them puts them (`TestANodeThatHearsOnlyTheOperatorsEtcdLearnsOfARevocation`).
So whatever renews a term also carries the endings. The hour is left only if etcd is on the worker's side of the cut, and no node there has heard.

**Why no shorter bound is possible.** Take two runs. In the first, a cut parts some workers from storage and from every node that knows of a revocation. In the second, those same nodes have failed, and nothing was revoked.
The workers get the same messages at the same times in both, so they take the token for equally long. In the second it is valid, and so is every other, since any might have been revoked.
So the time for which an ended token may work is at least the time for which open tenants go on committing through that failure. Paddock's two times are equal: a worker's term ends both.
To shorten one is to shorten the other, which `--outlast-storage` does for the hour. A shorter term would stop every tenant in a brief outage of storage and coordinators together.

The command could wait for the term's end, but the token would work for just as long. So it fails at once, and names the worker. The case stays, and shows the first seconds, which no rule can close.
