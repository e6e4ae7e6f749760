# The libsql package turns names that are also keywords into capitals

Status: client
Area: clients
Severity: wrong

- Symptom: A column or field is named in capitals, so `row.action` is undefined
- Trigger: The `libsql` package, or a write through a replica, has a name with no quotes that is also a keyword
- Remedy: Quote the name

An independent tester (a model) found it. 0.4.0 has it. `exec("CREATE TABLE events(action TEXT); ...")` stored the column as `ACTION`, so every client's `row.action` was undefined. A prepared `SELECT x AS key` gave `KEY`, and `count(*)` is named `count (*)`.

**Cause** The client prints each statement anew, with keywords in capitals. A prepared `CREATE TABLE` is an exception.

**Why it is open** For a script, Paddock sees only the capitals, which a program may as well have written. A `prepare()` does send the original first, [which lets Paddock refuse a wrong `LIMIT`](libsql-prepare-swaps-limit-and-offset.md).
But such a query is right for a program that reads its columns by position, so a refusal would break those. To run the original in place of what the client then sends would let a guess decide what runs.

**To avoid it,** quote such names, and give expressions an alias.

**Test** The case of this name in `openbugs`.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
