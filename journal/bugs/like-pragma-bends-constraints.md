# A narrow token got around a check with `case_sensitive_like`

Status: fixed
Area: access
Severity: wrong

**Found by** an independent reviewer (a model), before any release had it.

**How it showed.** Under `CHECK (state NOT LIKE 'void')`, a token without the right to the schema stored `VOID` after `PRAGMA case_sensitive_like = ON`. The PRAGMA changes a trigger's `WHEN` in the same way.

**Cause.** Only `foreign_keys` and `ignore_check_constraints` counted as switches that change the schema's rules.

**Fix.** Such a token can't write while this one is on either. It can still read.

**Test.** `TestOnlyAFullTokenChangesTheSchemaOrGetsAroundIt`.
