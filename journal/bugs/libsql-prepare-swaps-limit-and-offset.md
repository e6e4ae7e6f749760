# prepare() of the libsql package swaps the numbers of LIMIT a, b

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. 0.4.0 has it. A prepared `DELETE` with `LIMIT 2, -1` in its subquery deleted just the rows that were to stay. Writes and transactions on an embedded replica of `@libsql/client` did the same.

**Cause** The client prints each statement anew, as in [its `exec()`](libsql-exec-swaps-limit-and-offset.md). But here it first asks Paddock to describe the original text.

**The fix** That client's describe of such a statement fails, and says how to write it. The calls that we saw it get right still pass: `LIMIT 10, 10`, and a `CREATE TABLE ... AS`, which it sends unchanged.

**Cost** A program fails when it prepares such a statement, even if it would never run it, or would give both parameters the same value.

**Test** `TestLibSQLCannotPrepareALimitThatItWouldSwap`.
