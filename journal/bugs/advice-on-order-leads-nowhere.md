# Files that were named in their order were refused, with the advice to name them in their order

Status: fixed
Area: migrations
Severity: refusal

**Found by** an independent tester (a model), by reading. `migrate add 10_c.sql fix.sql 2_b.sql` shows it.

**Cause.** That order can't be told from a shell's, so it is rightly refused. The error gave only one of the two ways on.

**Fix.** It also says to add them one at a time, which takes them in that order.

**Test.** Its case in `internal/base/migrationfile/layout_test.go`.
