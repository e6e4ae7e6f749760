# After a lone PRAGMA or temporary table, a statement deleted rows that it should have kept

Status: fixed
Area: transactions
Severity: loss

**Found** by an independent reviewer (a model). After a lone `foreign_keys=OFF`, a `REPLACE` deleted its row's children. After `case_sensitive_like=ON` a `DELETE` took an extra row,
after `query_only=ON` a write committed, and after `CREATE TEMP TABLE a`, `DELETE FROM a` emptied the main table. With `libsql-client-go`, a lone `foreign_keys=OFF` didn't even count for `DROP TABLE`, so goose and Atlas couldn't rebuild a parent table.

**Cause** Each ended with its stream. The writer noticed a PRAGMA only if the close was in the same request, and the Go client sends that apart.

**Fix** [The statement fails, or the tenant logs a note of it](../closing-streams.md).

Another client's lone `ON` used to end that note. It now does so [only where the two can't be told apart](../closing-streams.md#whose-on-it-is).

**Tests** `setup_test.go` in `internal/worker/engine`, and `notes_test.go` in `internal/worker/tenant`.
