# An ALTER TABLE that only mentions the table of fixes' keys is refused

Status: open
Area: sql
Severity: refusal

An independent tester (a model) found it while [checking the promises](../promises-checked.md). An application's `ALTER TABLE` of another table gets `SQLITE_AUTH` if it mentions `libsql_fixes` or `_cf_PADDOCK_fixes`. Nothing is changed.

No test shows it: nobody has written one.
