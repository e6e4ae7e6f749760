# One tenant's malformed `DELETE` turns off other tenants' foreign keys and CHECKs

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). A tenant sent `DELETE FROM foreign_keys(0).z LIMIT 1`, and got a syntax error. Its neighbours on that worker then committed orphans, and their cascades didn't run.
Other PRAGMAs worked too, and so did a `describe` with a read-only token.

**Cause.** To rewrite a `LIMIT`, `keyOf` asks a PRAGMA for the table's key. It pasted in whatever stood before the dot, and ran that with the sandbox lifted. SQLite applies a PRAGMA while it parses,
before it meets the syntax error. The connection then went back to the pool, since our notes of its settings hadn't changed.

**Fix.** A schema and a table are one token each, and we quote them again. The PRAGMAs run inside the sandbox, and only once SQLite has compiled the statement without its `LIMIT`. That costs such a statement one more compilation.
`TestARefusedLimitChangesNothingForANeighbour` shows it. [Two rules](../own-sql.md) guard against others of its kind.
