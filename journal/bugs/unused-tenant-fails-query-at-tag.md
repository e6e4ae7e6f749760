# One new tenant that hasn't sent SQL yet fails every query of a closed month

Status: fixed
Area: tenants
Severity: refusal

**Found** by an independent tester (a model). The query failed with `WRONG_SCHEMA`, and with `--any-schema` for want of a table, for as long as the tag was kept.

**Cause.** A tenant takes its migrations when it is first used, so the tag held an empty database, which was judged as one with an old schema.

**Fix.** A tenant that had no commit and no row, and still lacked its tables, is left out. That covers a template with only a schema. One with rows from a template or an import still fails if it was behind, since leaving it out would change a total.

`TestAQueryAtATagLeavesOutOnlyTheTenantsThatWereUnusedAndEmpty` shows it.
