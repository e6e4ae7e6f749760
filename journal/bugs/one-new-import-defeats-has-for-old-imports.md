# One new import kept `--has` from covering the imports of 0.4.0

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** The first `add --has` was refused, since the tenants were of two kinds. After the advised `--hold --paused`, a second `--has` covered only the new import, and twelve others had 70000 for 700.

**Cause.** Only a first `add` took `--has NAME` as a sign that any tenant with tables may have the migrations.

**Fix.** Any `add` does while the first migration is paused. So it is refused until one kind is released, and then covers the other.

**Test.** `TestAHasAfterAPausedHoldDoubtsEveryTenantWithTables`.
