# A `COMMIT` on a tenant that is behind says "run it again"

Status: fixed
Area: migrations
Severity: minor

A tester (a model) found it in [a trial of the manual](../manual-trial.md#a-second-trial). The error began with that advice, and only then said that the tenant lacks a migration.
The Go client's `Transact` followed the advice, and so reported the error only after `RetryFor`.

**Cause.** Every refusal inside a transaction becomes `STREAM_EXPIRED`, and all had one text. `Transact` made an exception only for `TOO_LARGE`.

**Fix.** The advice is given only after a 429 or a 5xx, which pass by themselves. `Transact` also gives up after `CONFLICT`. Other lasting refusals, such as a revoked token's, meet its next `BEGIN` and end it there.
The code stays `STREAM_EXPIRED`, since that tells a client to send `ROLLBACK`.

**Test.** `TestARefusedCommitIsRunAgainOnlyIfThatCanHelp`, in `client`.
