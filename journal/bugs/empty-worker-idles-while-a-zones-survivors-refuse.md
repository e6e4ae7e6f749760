# An empty worker idles while a zone's survivors refuse requests

Status: open
Area: cluster
Severity: outage

- Symptom: A quarter to a half of all requests get 429, and some wait for over 10 s, while one sound worker has few tenants
- Trigger: A zone falls silent in a busy fleet, just after another worker was out for being slow
- Remedy: Give the fleet room for a zone's loss without any worker that is slow

**Found** by an independent tester (a model), with six workers at 55% of their peak. One stalled for 6 s, and another zone fell silent 20 s later. Nothing was lost or wrong.

**Cause.** A worker that is out stands by for nobody, so it inherits nothing, and three workers take the load of six. Only the balancer fills it, by moves that wait in the full givers' queues.

**Tried.** The balancer now sees a recovery's queues, and those are at the gates. That isn't enough: 25 to 51% failed, against 35 to 56%, and 25 s after the cut the worker had under 300 of its 750 tenants. [The redesign](../overload-redesign.md) has the runs.
