# After a restore, a tenant whose schema cookie had wrapped kept its later schema

Status: fixed
Area: tenants
Severity: wrong

**Found by** an independent tester (a model), by reading. A developer (a model) showed it on the real program.

**How it showed.** Import a file whose `schema_version` is -1, the highest. Rename its table `t` to `z`, and restore to before that. `z` still answers, and `t` is "no such table".

**Cause.** A restore set the cookie one beyond the greater of the two, which gave 0. That was the present one, so open connections kept their schema.

**Fix.** The two are compared as counters that wrap, and so is the change counter.

**Test.** `TestASupersedingHeaderIsBeyondBothThoughTheirCountersWrap`.
