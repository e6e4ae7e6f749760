# A transaction with a string in double quotes was lost after any other commit

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** On a tenant with `--quoted-strings`, a plain `BEGIN` had a query with `"new"`. Another client wrote to another table, and the transaction's first write then failed.

**Cause.** The transcript didn't note that the query might have such strings, so running it again gave "no such column".

**Fix.** Each entry keeps that, as it keeps all else that was in force for its first run.

**Test.** `TestAQueryWithAQuotedStringRunsAgainAsItFirstDid`.
