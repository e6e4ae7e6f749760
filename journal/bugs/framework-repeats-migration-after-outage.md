# Eloquent or Django runs a migration again if an outage has kept it from recording it

Status: open
Area: clients
Severity: loss

- Symptom: The framework's own migration applies twice
- Trigger: An outage of over 15 s just after the migration's commit. In Django, only a migration with deferred SQL, such as a new index on a foreign key
- Remedy: If the migrator has failed, look at the tenant before you run it again. Or give the migration to Paddock

**Found by** a developer (a model), while fixing bugs of its kind.

**Cause.** Both commit the migration, and then record it in another request. A crash between the two does the same on any database.

**What was tried.** No fix was built. The manual's connection for Eloquent could put off its commit until the record is written. But Eloquent may keep its list on another connection, and the migration would then be recorded and never commit, which is worse.

**Test.** `TestEloquentStillRepeatsAMigrationWhoseRecordWasLost` is the expected failure.
