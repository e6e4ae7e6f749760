# migrate() of Turso's serverless client cascades

Status: client
Area: clients
Severity: loss

- Symptom: A `DELETE` or `REPLACE` in `migrate()` cascades
- Trigger: `@tursodatabase/serverless/compat` never turns keys off
- Remedy: Use `migrate()` of `@libsql/client`

An independent tester (a model) noticed it. `migrate()` of `@libsql/client` turns foreign keys off. That of `@tursodatabase/serverless/compat` doesn't, so its `DELETE` or `REPLACE` cascades. Its `DROP TABLE` is refused if it would.

**Cause** It only calls `batch(statements, "write")`.

**Why it stays** Its bytes are those of any batch, whose cascades are meant. Only the client can mend it.

**Checked** by a second developer (a model), against the source of 1.4.1. That call is the whole of `migrate()`, so not even a header differs. To refuse it would refuse every cascade in that client's batches.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow serverless-cascades`.
