# After an upgrade, a stored migration that opens as a dump fails

Status: fixed
Area: migrations
Severity: outage

**Found** by an independent tester (a model), before any release had it. Release 0.4.0 had stored a first migration that was a dump, with `CHECK (state IN ("open", "paid"))`. Under the new program, new tenants failed it and refused all writes.

**Cause.** [The fix for wrong names](rebuild-script-reads-quoted-name-as-text.md) took the exemption of dumps from every migration, whoever had stored it, and at any level.

**Fix.** A migration that is added or amended at level 3 is marked as strict in the plan. Any other runs by the rule of 0.4.0, for good. A dry run is always strict.
Below level 3, new SQL to which that rule could apply is refused, since the two releases would have to differ or both read a wrong name as text.
`TestOnlyAnEarlierReleasesMigrationPassesForADump` and `TestNoNewSQLPassesForADump` show it.

**Rejected.** Going by the cluster's level alone would only have put off the failure until `upgrade finish`.
