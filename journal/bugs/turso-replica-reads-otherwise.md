# A Turso replica computes other values than its tenant

Status: client
Area: clients
Severity: wrong

- Symptom: A replica's computed amount is a cent off, or a default reads `'1.1'` for `'1.10'`
- Trigger: `@tursodatabase/sync` computes it with its own engine
- Remedy: Store the value, or read it through an ordinary client

**Found by** an independent tester (a model).

**How it shows.** A replica of `@tursodatabase/sync` reads the virtual column `round(net*0.15,2)`, with a `net` of 7.5, as 1.12. The tenant and a libSQL replica give 1.13. It reads an added `TEXT DEFAULT 1.10` as `'1.1'`, and panics at a table with `id INTEGER(11) PRIMARY KEY`.

**Cause.** It appears to be the client's own engine, which isn't SQLite. No fix has been tried: a libSQL replica reads the same pages rightly, and Paddock takes no part in either replica's reads.

**Test.** The case of this name in `openbugs`.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow turso-sync`. A replica whose file exists already still runs on that file, though its pulls fail.
