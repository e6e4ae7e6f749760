# A concurrent transaction that has had a result refused conflicts with nobody

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model). A query got `RESPONSE_TOO_LARGE` or `SQLITE_MISMATCH`, and its transaction went on to write. The `COMMIT` had a conflict each time, with no other client.

**Cause.** Those errors come from writing the answer. The second run writes none, so it read on, and its outcome differed.

**Fix.** The transcript notes at which row the answer or the limit on time ended a query, and later runs end there too. The rows up to that one must still be the same.
`TestALoneTransactionCommitsAfterAQueryWasCutOff` shows it.
