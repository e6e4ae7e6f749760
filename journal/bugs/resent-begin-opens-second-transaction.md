# A resent `BEGIN` of a client that declares retries opened a second transaction

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** The answer to a `BEGIN IMMEDIATE` was lost, and another write queued behind it. The resend got a new, concurrent transaction, and the first kept the write turn for 5 s.

**Cause.** Whether such a transaction is concurrent is decided anew for each attempt. Only an attempt whose plan wrote looked for its key.

**Fix.** Every request that begins a transaction looks for a stream under its key, whatever its plan. A stream keeps its key if its first request's text means to write (`Plan.MeansToWrite`), whether or not it is concurrent.

**Test.** `TestAResentBeginOfAClientThatRetriesGetsItsFirstAnswer`.
