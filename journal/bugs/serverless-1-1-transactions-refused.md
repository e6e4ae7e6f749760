# Old versions of @tursodatabase/serverless can't begin with a transaction

Status: client
Area: clients
Severity: outage

- Symptom: A transaction fails with `SQLITE_MISUSE`
- Trigger: It is the first call of a connection of `@tursodatabase/serverless` 1.1.3 or earlier
- Remedy: Update that package to 1.4.1

An independent tester (a model) found it. With 1.1.3 and 0.2.4, `db.transaction()` as a connection's first call fails with `SQLITE_MISUSE`. 1.2.3 and the tested 1.4.1 work, and 0.4.0 serves them all.

**Cause** Paddock refuses the `BEGIN` of a Turso replica, which [may commit half of its transaction](turso-replica-commits-half.md). The replica sends it through 0.2.4.

**Why it is open** A developer (a model) recorded the `BEGIN` of 1.1.3 and that of `@tursodatabase/sync` 0.7.1. Their paths, headers and bodies are the same, byte for byte, so to serve one is to serve the other.
The two encode whole numbers differently, but a transaction need have no arguments. To refuse only in tenants that a replica has pulled would miss [one whose file already exists](existing-turso-replica-still-commits-half.md).

A second developer (a model) looked for an answer that would make the two show which they are. Both take `base_url` and the baton as they come, so no URL or baton parts them.

**To avoid it,** update the package, or make any other call on the connection first.

**Not fixed, but [refused by default](../refused-clients.md).** Such a version now gets that refusal first, so this one shows only after `paddock clients allow turso-sync`.
