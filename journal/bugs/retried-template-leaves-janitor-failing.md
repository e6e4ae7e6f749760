# A template's second upload leaves the janitor failing for good

Status: fixed
Area: storage
Severity: minor

**Found** by an independent tester (a model).

A worker died while it stored a template, and the upload was sent again. The janitor then logged a failure every 5 s.

**Cause** `deleted.Read` took a record's name to end at the first dot, and a template's name starts with one.

**Fix** The name ends at the last dot.

**Test** `TestARecordKnowsANameThatHasDots`.
