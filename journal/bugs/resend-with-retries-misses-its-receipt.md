# With `"retries": true`, a resend missed its committed write's receipt

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model), with a pipeline of a script that fails before its `BEGIN`, and then an `INSERT`. No stock client is known to send that.

**Cause** The plan made a transaction concurrent unless its `BEGIN` had a condition, though a script may skip one too. On a contended tenant the resend took no write turn, and so looked for no receipt.

**Fix** Any `BEGIN` that may be skipped counts, which removes a field.

**Test** `TestAWriteAfterABeginThatAScriptMaySkipIsNeverConcurrent`.
