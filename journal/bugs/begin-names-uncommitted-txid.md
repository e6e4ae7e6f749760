# A lone `BEGIN` may name a txid that a failover takes back

Status: fixed
Area: transactions
Severity: wrong

An independent tester (a model) found it by reading. Nobody has seen it happen.

**Cause.** An answer that shows nothing names the txid that was applied when its request arrived, and waits for the last one in the log. `attempt.run` read the log's first,
so a commit between the two reads was named and not waited for.

**Fix.** It reads the applied txid first, which is never ahead of the log. It costs nothing. No test shows it: the gap was a few instructions, with no place to hold a request.

The same tester saw `Paddock-Txid` name a later commit than its answer reflects, in an open transaction and in a repeated answer.
[That is fixed too](txid-names-unseen-commit.md).
