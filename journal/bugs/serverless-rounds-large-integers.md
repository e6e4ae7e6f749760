# @tursodatabase/serverless rounds large integers

Status: client
Area: clients
Severity: wrong

- Symptom: An integer beyond 2^53 is read as a nearby one
- Trigger: `@tursodatabase/serverless` reads it without `safeIntegers`, which its `compat` layer lacks, after `paddock clients allow serverless-integers`
- Remedy: Select `CAST(x AS TEXT)`, or use `@libsql/client`

An independent tester (a model) noticed it. `SELECT 9007199254740993` gives 9007199254740992, where `@libsql/client`, which `compat` imitates, throws. A program that writes the value back alters it.

**Cause** The client reads Paddock's exact digits with `parseInt`. No request says whether `safeIntegers` is on.

**Refused by default.** A row with such an integer fails for that client, and so does an insert with such a rowid, which is undone. [The table of clients](../refused-clients.md) has the rule.
