# A write that had committed got 429, when its answer found no memory at the forwarding worker

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A worker with little memory was forwarding a large answer over a slow link. An `INSERT … RETURNING` through it got `OVERLOADED` after 60 s,
and the row was there.

**Cause.** The router wrapped its own errors with `%w`, and any code in an error's chain counted as the writer's promise that the attempt never ran. The same
went for a delegated answer whose proof failed with a code, or with "not sent".

**Fix.** `exchange` turns every error of its own into a refusal on the spot, with no chain: `UNAVAILABLE` if the call was never sent, and otherwise
`OUTCOME_UNKNOWN`. Only a decoded reply can say more. It costs nothing.

**Test.** `TestOnlyTheWriterCanSayThatASentRequestNeverRan` in `worker/front/router`.
