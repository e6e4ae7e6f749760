# A feed's consumer that handles ten rows a second never gets its snapshot

Status: open
Area: clients
Severity: refusal

- Symptom: A feed's snapshot starts again and again, or a cursor is cut short
- Trigger: Its reader takes only tens of rows a second
- Remedy: Read at full speed into a queue

An independent tester (a model) found it. At 100 ms for each event, the Go iterator got 2,661 of 300,000 rows, began again, and ended after nine minutes with "the answer was cut short".
On loopback it cut 5 of 5 readers at 100 ms (Go and JavaScript, with and without the proxy), 1 of 5 at 20 ms, and 0 of 5 at 5 ms. Go's `Cursor` is cut at 100 ms a row too.

**Cause.** An answer is cut once its client has acknowledged no byte for a minute. At about 1 kB/s the client reads from its own buffers, and its kernel asks for no more within that time. A snapshot has no cursor from which to go on.
This is what remains of [an earlier bug](slow-cursor-cut.md), whose readers took 10 kB/s through a small buffer.

**Why it is open.** The server sees the same closed window as from a client that has stopped, and the limit keeps such a client from holding memory and a snapshot at the writer for ever. Three ways were considered, and none was built:

| Way | Why not |
|---|---|
| A longer limit | It only moves the pace at which this happens, and stopped clients hold more |
| The iterators read ahead | They would hold a tenant of up to 5 GB in the application's memory |
| A cursor within a snapshot, or reports of progress from the client | Either is a new part of the protocol |

**To avoid it,** read a snapshot or a cursor at full speed into a file or a queue, and do the slow work from there.

**Test.** The case of this name in `openbugs`.
