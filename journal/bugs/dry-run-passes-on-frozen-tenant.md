# A dry run passed on a tenant that takes no write

Status: fixed
Area: tenants
Severity: minor

**Found** by an independent tester (a model), before any release had it. With `--any-schema`, a dry run said that a frozen import would have 300 rows changed. The real run got `CONFLICT`.

**Cause** Whether a tenant takes writes is judged at the commit, and a dry run has none.

**Fix** A dry run asks the same question where it would commit. A cold tenant that is behind leaves that to its writer.

**Test** `TestNoTenantAnswersAQueryFromAnotherSchemaUnnoticed` in `e2e`.
