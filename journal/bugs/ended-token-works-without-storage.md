# An ended token works until the term ends at a worker that hears from no node that knows

Status: open
Area: access
Severity: leak

- Symptom: An ended token works at one worker for up to 30 s, or an hour if the coordinators weren't told
- Trigger: That worker reaches no node that knows of its end
- Remedy: Stop the workers that the failed command names

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A worker is cut off from storage and from the worker that revokes a named token. The command fails and names it. The token still writes there. The case shows the first seconds.

**Cause.** A worker checks tokens by its last cluster record until its term ends. That takes 30 s, or up to `--outlast-storage` while coordinators renew it.

**What was fixed.** The token used to work for the whole hour while the coordinators renewed the term. A worker without storage now [asks them, the stores and other workers](../endings.md), and refuses the token within seconds
(`TestAWorkerWhoseTermTheCoordinatorsRenewHearsOfARevocation`). The hour remains only with your own etcd, or if the coordinators couldn't be told either.

**Why the rest can't be fixed.** A second developer (a model) checked the argument, and it holds. A worker that hears nothing can't tell this from an outage of storage, in which it must serve.
The command could wait for the term's end, but the token would work for just as long. So it fails at once, and names the worker.
