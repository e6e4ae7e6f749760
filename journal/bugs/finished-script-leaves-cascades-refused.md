# A program that finishes leaves its tenant refusing cascades

Status: fixed
Area: sql
Severity: outage

An independent tester (a model) found it, before any release had it. It took `OFF; BEGIN` through the `libsql` package, 17 connections with keys off, or a dump through the shell of 0.4.0.

**Cause** [The first rules](../keys-off.md) let only an `ON` on its own stream end a note. But `libsql` closes its stream with the `COMMIT`, the 17th note named no stream, and a dump has no `ON`.

**The fix** A note also ends with a request that ends its transaction and closes its stream, and with the `COMMIT` of [a dump that comes in one request](first-schema-ends-keys-off-note.md). A program that [counts on the `OFF` after that](pragma-ends-with-its-request.md) is as unprotected as in 0.4.0.
Notes name up to 256 streams. The shell closes its session after a hang-up or a broken pipe. `TestProgramsThatFinishLeaveNoNote` and `TestEachOfManyStreamsEndsItsOwnNote` show it, but for the shell's signals.
[Some connections still leave a note](closed-connection-leaves-cascades-refused.md).

**This fix at first also ended the note of a lone `OFF`,** so the second transaction after `pragma()` of the `libsql` package cascaded. Another independent tester (a model) found that. Only a kept stream's note now ends so (`TestALoneSwitchOutlastsItsClientsFirstTransaction`).
