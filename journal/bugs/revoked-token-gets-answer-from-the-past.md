# A read of the past was answered long after its token's revocation

Status: fixed
Area: access
Severity: leak

An independent reviewer (a model) found it by reading, before any release had it. A pipeline on a read-only name got its rows though its token had been revoked while it waited or ran. With a declared patience, that could be five minutes later.

**Cause.** A tenant's writer checks the token again before each answer. A read of the past has no writer, and compared the token with the tenant's head only at its start, and between a cursor's parts.

**Fix.** Any answer, and a cursor's last part too, needs a look at the head from the last second. So a quick read costs no more than before, and may still be answered up to a second after a revocation.

**Test.** `TestARevocationHoldsForAReadOfThePastThatIsUnderWay`.
