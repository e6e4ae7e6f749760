# `paddock shell` takes a script's own ROLLBACK for a lost transaction, and fails the script

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "`paddock shell` stops at the first error"

**How it showed.** 3 of 3 runs, for each:

- `BEGIN`, 700 INSERTs and `ROLLBACK`, as in a dry run, exits 1: "the input ended inside a transaction … is its COMMIT missing?"
- With dot commands after `BEGIN` and after `ROLLBACK`, the next INSERT fails with `STREAM_EXPIRED`, and the rest doesn't run.

Nothing wrong is committed.

**Cause.** The shell sends waiting statements as one batch, each on the condition that the last succeeded (internal/clients/shell/shell.go, client/hrana.go). If such a batch begins inside a transaction and ends with ROLLBACK, `RolledBackUnasked` (internal/base/hrana/abort.go) takes it for the one that a stock client adds after a failure. It doesn't look at what the condition is. internal/worker/engine/requests.go then marks the transaction lost. Where a batch ends also depends on how fast the input comes.

**Of the same kind.** By reading: `Session.Run(stmt, ROLLBACK)`, and `INSERT …; ROLLBACK;` on one line at the prompt.

**Fix.** A ROLLBACK counts as unasked only if its condition would be false had every step succeeded.

**Test.** `TestAScriptsOwnRollbackEndsItsTransaction`.
