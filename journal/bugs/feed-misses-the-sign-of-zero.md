# A tenant's feed missed an update from 0.0 to -0.0

Status: fixed
Area: clients
Severity: minor

**Found by** an independent tester (a model), before the feeds were released.

**How it showed.** The commit had no update, so the next one's `before` wasn't the last one's `after`.

**Cause.** Floats were compared as numbers.

**Fix.** They are compared by their bits.

**Test.** `TestAZeroThatChangesItsSignIsAnUpdate`.
