# Two kinds of value came back as others, so writing them back changed them

Status: fixed
Area: sql
Severity: loss

**Found** as leads by an independent tester (a model). Both were documented, and both repeated: a test had pinned them. An ORM that saves a whole row stores what it was given.

| Stored | Came back as | Now |
|---|---|---|
| Text that isn't UTF-8, as an import may have | Text with U+FFFD for each bad byte | The statement fails, and says to cast the column to `BLOB` |
| An infinite float | The text `Infinity`, which even a `REAL` column stores as text | The float `1e999` |

Sending the bad text as a blob would keep its bytes, but change its type, and so how it compares. The check costs no further pass, since each text was measured already.

[No form of infinity](../ordinary-sql.md#infinity) is a number to all four stock clients. Failing the statement would take it from the clients that can read it, ours among them.
The price of `1e999` is that the other two report an error for a request that has run, as they do after a broken connection.

`internal/worker/engine/sql_test.go` shows both, and the tests of stock clients show what each makes of an infinity.

An independent tester (a model) weighed infinity again, and kept `1e999`. An error is seen, and a changed row isn't. It takes an infinity among a request's rows, so a committed write
looks failed only if it returns one, or shares a request with a query that does. After that error the `libsql` package still held its transaction, and committed it whole. Bad text could be read with `CAST` or `hex`, and
be updated, imported and exported. The changed tests of values are as strict as before: each pins the new answer where it pinned the old.
