# A revoked token went on fetching rows from a WebSocket's cursor

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** Ten seconds after a revocation, a cursor's fetches got up to 5,000 rows.

**Cause.** The writer checks the token before each part that it sends, but those rows were already in buffers on their way.

**Fix.** A cursor asks about its token again before a fetch, if it hasn't in the last second. Its error is `OUTCOME_UNKNOWN`, and quotes the refusal. `UNAUTHORIZED` would have said that the batch was not run, and it may have committed.

**Test.** `TestARevokedTokenOpensNoSocketAndFetchesNoRows`.

**Our first fix asked about the token that opened the cursor,** even after a second `hello` had renewed it, as a second independent tester (a model) showed. It now asks about the latest, if that is for the same tenant and epoch (`TestACursorGoesByTheTokenThatHasRenewedItsOwn`). [So does its writer](read-cursor-ends-despite-renewed-token.md).
