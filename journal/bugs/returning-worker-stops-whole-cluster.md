# One worker that returned after a recovery stopped every worker

Status: fixed
Area: cluster
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** The operator went on with an old copy of storage while one worker was off, and so kept its mark. Within seconds of its start all the others answered 503, until all were stopped at once.

**Cause.** Workers hold storage to each other's marks, and pass on one that it lacks. Nothing told them that this one belonged to a history that the operator had given up.
That was always so for a busy worker. It became so for an idle one when those began to write notes, and so to raise their marks.

**Fix.** `accept-loss --all` lists the eras so far in the cluster record as given up. Until storage has passed a worker's first check, that worker sends the era of its cached record with its marks, and the others pass over one that is listed.
The worker still holds storage to its own marks. A mark counts as before if its worker serves, names no era, or names one that the hearer doesn't know. An era that begins for any other reason gives up nothing.

**Cost.** The record has two more fields, which 0.4.0 passes on unread. A worker that stopped within seconds after the command, without having heard of it, no longer warns others with the marks of those seconds when it next starts.

**What remains.** The others still stop if the worker returns before the command, or if an era began in the lost history after the copy. Neither can be told from a copy that nobody has accepted. So they do if it runs 0.4.0.

**Wrong guess.** We first [stopped passing on the cached record's version](returning-worker-keeps-lost-record.md), which was only one of the marks that spread.

**Tests.** `TestAReturningWorkerStopsOthersUnlessItsEraWasGivenUp` and `TestMarksOfAWorkerThatServesCountInAnyEra`.
