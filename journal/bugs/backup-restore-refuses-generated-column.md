# A restore or an import refuses a sound tenant whose virtual column fails on one row

Status: fixed
Area: backups
Severity: refusal

**Found** by an independent tester (a model).

A tenant added `po TEXT AS (meta ->> 'po')`, and one old row had `''` in `meta`. `backup restore`, and the import of its own export, then failed with "malformed JSON".

**Cause** SQLite's check computes virtual columns that have a type, and Paddock took any error of it for damage.

**Fix** If reading a virtual column gives the same error, the check goes on table by table. All pages have been checked by then.
It costs a few more scans of such a file. The rows after the failing one aren't compared with their table's indexes, as none are in a file of over 256 MiB.
Such a file is still refused if one of its tables also has 100 rows that break a type or a `NOT NULL`, since SQLite's check of a single table stops there.

**Test** `TestAVirtualColumnThatFailsIsNoDamageAndHidesNone`.
