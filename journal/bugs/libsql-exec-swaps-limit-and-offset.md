# exec() of the libsql package swaps the numbers of LIMIT a, b

Status: client
Area: clients
Severity: loss

- Symptom: A statement with `LIMIT a, b` acts on the wrong rows
- Trigger: It is run by `exec()` of the `libsql` package, or by `executeMultiple()` on an embedded replica
- Remedy: Write `LIMIT b OFFSET a`

An independent tester (a model) found it. A `DELETE` whose subquery had `LIMIT 2, -1` should have kept the newest two rows, and deleted just those. `executeMultiple()` on an embedded replica of `@libsql/client` does the same.

**Cause** The client parses a script and prints it anew. It sends `LIMIT 2 OFFSET -1`.

**Why it is open** That is also what it sends for a correct `LIMIT 2 OFFSET -1`. So Paddock could only refuse every `OFFSET` in that client's scripts.

**To avoid it,** write `LIMIT b OFFSET a`.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
