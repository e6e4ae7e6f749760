# A COMMIT that is resent without a key is told "rolled back, run it again", though it committed

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "One that may have committed gets its own status or `OUTCOME_UNKNOWN`."

**How it showed.** A client commits an INSERT. The same `COMMIT` body, with its baton, arrives again, as from a load balancer that retries. It gets a 200 with `STREAM_EXPIRED`: "the transaction was rolled back... Send ROLLBACK, then run it again". The row is there, so a client that obeys applies it twice. 3 runs of 3. With a key, it gets the first answer.

The resend applies nothing, but states an outcome that the writer doesn't know.

**Cause.** internal/worker/engine/resume.go takes every baton whose stream is gone for a lost transaction. A stream is also gone once it has committed.

**Of the same kind.** [cut-commit-says-rolled-back](cut-commit-says-rolled-back.md).

**Fix.** A worker remembers, in a table of 65,536 places, the batons on which transactions committed, and answers such a COMMIT with `OUTCOME_UNKNOWN`. After a change of writer, or once the place is reused, it can't know. The code is then still `STREAM_EXPIRED`, but the message claims a rollback only if the COMMIT wasn't sent before. Calling every such COMMIT unknown would take a true and useful answer from each stock client at each failover.

**Test.** `TestACommitThatIsResentWithoutAKeyIsNotCalledRolledBack`.
