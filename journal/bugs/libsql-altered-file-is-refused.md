# A file that libSQL's ALTER COLUMN had changed was refused as damaged

Status: fixed
Area: imports
Severity: refusal

**Found** by an independent tester (a model). The message was "NUMERIC value in client.zip", with no advice.

**Cause** libSQL changes a column's type, or adds `NOT NULL`, without a look at the rows, and SQLite's check reports those.

**Fix** They are let in, as rows that break a `CHECK` were. The check then runs on to the end, so they hide no real damage. Converting the values was rejected: it would change what queries return, and a NULL has no right value.

**Test** `TestFilesFromLibSQL`, in `e2e`.
