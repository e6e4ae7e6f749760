# A D1 dump that was cut short stayed half loaded

Status: fixed
Area: imports
Severity: loss

**Found** by an independent tester (a model), with 1,200 of 2,000 rows left after the error.

**Cause** Such a dump has no transaction, and the shell opened none.

**Fix** The shell loads it in one, which ends where the dump's statements do. A last statement with no semicolon is a cut, whatever its text: `INSERT IN` would otherwise look like the end of the dump, and commit it. A cut exactly between statements can't always be noticed: see [the dumps' entry](../dumps.md). The dump must now fit `transaction_bytes`, as `sqlite3`'s must.

**Test** `TestMovingIn`, in `e2e`.
