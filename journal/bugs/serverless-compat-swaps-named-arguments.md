# execute() of serverless/compat gives named arguments to the wrong parameters

Status: client
Area: clients
Severity: loss

- Symptom: Named arguments go to the wrong parameters
- Trigger: `execute()` of `@tursodatabase/serverless/compat` gets them in another order than the statement's
- Remedy: Use `?` with an array, or another client

An independent tester (a model) found it. With `@tursodatabase/serverless/compat` 1.4.1, `SET balance = balance - :amount WHERE id = :id` and the arguments `{id: 1, amount: 2}` take 1 from account 2.

**Cause** Its `execute()`, also in a transaction, drops the names and sends `Object.values(args)` by position. Its `batch()` is right.

**Why it is open** The names never arrive. What does is also the request of a correct call: an array for named parameters, or an object in the statement's order. To refuse one would refuse those.

**To avoid it,** use `?` with an array, or `connect()` of the same package, or `@libsql/client`.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow serverless-arguments`. So does the swap of `$2` and `$1` that are given as an object, in any of its calls.
