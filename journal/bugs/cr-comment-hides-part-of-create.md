# In the shell, a comment that ended in CR hid the rest of a CREATE

Status: fixed
Area: imports
Severity: loss

**Found** by an independent tester (a model). An index lost its `WHERE`, later statements didn't run, and the shell exited with 0.

**Cause** SQLite ends a comment only at LF. The shell refused such comments, except in definitions, which a dump has as they were stored.

**Fix** The exception holds only in a script that opens as a dump does, and only if the hidden text has no semicolon.

**Test** `TestLinesThatEndInCRAloneAreNeverSkipped`.
