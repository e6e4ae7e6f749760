# A slow import with one long value got other tenants' large queries refused

Status: fixed
Area: overload
Severity: refusal

**Found** by an independent tester (a model). A dump with a text of 12 MB arrived at 500 KB a second, and another tenant's query of 20 MB got 429 until it ended. 0.6.0 has half of it, and [another fix](dumps-at-once-pass-memory.md) widened it.

**Cause** The import became its pool's one larger claim, and held that while it waited for its client.

**Fix** A dump arrives on the disk before any of it runs, as a database's file does. Shrinking the claim after each statement wouldn't do, since SQLite's connection keeps the memory that it has once needed.

**Cost** Uploading and loading no longer overlap, and a wrong statement is reported only after the upload. The dump's files are freed as they are read. What is beyond twice the limit on the database's size, or half of the free disk, still runs as it arrives.
An import with a long statement also remains the one larger claim for as long as it runs.

**Test** `TestADumpArrivesBeforeItRuns`.
