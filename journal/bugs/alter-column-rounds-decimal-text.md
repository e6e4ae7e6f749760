# ALTER COLUMN rounded numbers that were stored as text

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), by changing `TEXT` to `NUMERIC`: `1234567890123456.78` became `…56.8`.

**Cause** The check predicted which values would be rounded, and knew only text that is all digits. It also took `ANY` to convert nothing, which holds only in a `STRICT` table.

**Fix** Each value is converted by a column that has the new column's real affinity. If its type changes, the two are compared as exact decimals. A real counts by its shortest spelling, so `'0.1'` still converts. A whole number must be exact: at first `'1152921504606847000'` passed, as the shortest spelling of another. Decimals are compared as digits and an exponent, since a big rational for `1e999999999` would take gigabytes.

**Test** `TestAlterColumnRoundsNoNumber`.
