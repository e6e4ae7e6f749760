# An old dump's bare INSERTs miss the migrations that the tenant has taken since

Status: limit
Area: migrations
Severity: wrong

- Symptom: An old dump's rows lack what later migrations did to the data
- Trigger: They are sent as bare `INSERT`s to a tenant that has migrated since
- Remedy: Import the dump

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A row that was dumped in dollars is loaded as SQL after a migration to cents. It is stored as 5, where the others have 500, and nothing fails.

**Cause.** A whole dump is known by its preamble and its `CREATE TABLE`s, and is refused. Its rows alone name no version.

**What was tried.** No fix was attempted. We checked the argument that none is possible, and it holds: `INSERT INTO entries VALUES(5)` is, byte for byte, what a current application sends for five cents. To refuse `INSERT`s with no list of columns would refuse correct programs, and still miss dumps that have one.
