# A trigger's wrong name in double quotes was read as text again

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A trigger with `SELECT new."debit" WHERE "debit" > 100` was accepted, and compared the word. No release has this.

**Cause.** [A fix](quoted-trigger-probe-misleads.md) named that result with `AS`, which the rest of its `SELECT` can see.

**Fix.** The result gets no name if the rest of its `SELECT` has that word by itself.

**Test.** `TestATriggersResultLendsItsNameToNoOtherWordOfItsSelect`.
