# An application that connects lets a tool's REPLACE delete rows

Status: fixed
Area: sql
Severity: loss

It was a stated limit, which an independent tester (a model) reported as a bug. A tool sent `OFF` alone, an ORM connected and sent `ON`, and the tool's `REPLACE` cascaded.

**Cause** All of a tenant's tokens are one party, whose `ON` ended its notes.

**The fix** With a tenant's token, an `OFF` that only another stream could take back is refused. [The rules](../keys-off.md) give the cost.
`TestALoneSwitchIsRefusedToATenantsToken` shows it. [Programs that share a named token](shared-named-token-ends-note.md) can still meet it.

**A wrong first fix** refused the `OFF` and left no note, so a program that ignored the error cascaded where 0.4.0 had protected it. The refusal now leaves the note that 0.4.0 left, which any of the tenant's tokens ends.
