# The Go client didn't mark a RELEASE that may have committed as `ErrOutcomeUnknown`

Status: fixed
Area: clients
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A `RELEASE` committed, its answer was lost, and its resend was refused. The worker said `OUTCOME_UNKNOWN` inside a 200, but the error lacked
the mark, which by the manual means "not applied".

**Cause.** Only refusals with a status got the mark. Every Hrana error became a plain `Error`.

**Fix.** `sqlError`, which all statements, batches, scripts and cursors go through, marks that code. Such an answer also ends its session, whose next statement
would be told "rolled back". `Transact` never runs again after a marked error.

**Test.** `TestAnUnknownOutcomeInsideAnAnswerIsMarkedAndEndsTheSession` in `client`.
