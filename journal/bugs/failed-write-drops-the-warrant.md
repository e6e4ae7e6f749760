# A worker dropped its warrant before it had a new one

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) found it by reading [how terms are renewed](../terms.md).

**Cause** When a coordinator was replaced, a worker gave up its warrant and then wrote one for the new set, since a write that fails may still replace the old one.
If the first group of stores was full, or went down within seconds of that, the write failed on every worker. An outage of storage alone then stopped them all after 30 s.

**The fix** That write keeps the old warrant beside the new one, and a second write drops it. So storage always has the one that the worker goes by.
`TestAWorkerKeepsItsPermitIfStorageFailsAsTheCoordinatorsChange` fails without it.
