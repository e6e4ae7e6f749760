# A limited token's upsert was refused as if it replaced a row

Status: fixed
Area: access
Severity: refusal

**Found by** an independent tester (a model), before the release.

**How it showed.** A `REPLACE` with an `ON CONFLICT DO UPDATE`, whose subquery had `ORDER BY` and `LIMIT`, failed with `SQLITE_AUTH`.

**Cause.** [The guard of `DELETE` triggers](replace-gets-round-triggers-of-no-schema-token.md) took each deletion among the checks of constraints for that of a row. A sorter with a limit deletes its last entry by the same instruction.

**Fix.** Only an instruction that names a table counts.

**Test.** `TestALimitedTokensUpsertMayHaveASubqueryWithALimit`.
