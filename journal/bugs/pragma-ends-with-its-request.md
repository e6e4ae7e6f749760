# A PRAGMA with other SQL behind it ends with its stream, and a later DELETE cascades

Status: fixed
Area: clients
Severity: loss

[An independent tester (a model)](../closing-streams.md) found it. One call sends `PRAGMA foreign_keys=OFF` and another statement, and its stream ends. The next call has keys on, with no error.

**Why it stayed open** It is [fixed for clients that keep their streams](../keys-off.md). From any other, the first call is also a whole, correct script, as every dump is. To refuse it would refuse those.
A note would never be ended, and would refuse the application's cascades after each such script.

The same holds after a `batch()` that has only the `OFF`, where plain SQLite would cascade too, since a batch is a transaction. It also holds for a client that closes its stream with its `COMMIT`, or loses it after one call that had the `OFF` and an empty tenant's schema in the words of a dump.
A note there [left correct programs' tenants refusing cascades](finished-script-leaves-cascades-refused.md).

**Checked** by a second developer (a model), on paper. Dumps could be exempted, since Paddock recognises them. But `OFF; REPLACE ...` with no `ON` is a correct script too, which 0.4.0 runs, and the later `DELETE` is any client's.
So neither request can be refused without refusing a correct one.

**Fix** The argument above assumed that no correct script may be refused. Now a request must put back any switch that it changes, dumps too: see [the rule](../pragmas.md). `TestNoSwitchOutlastsItsRequest` shows it.
