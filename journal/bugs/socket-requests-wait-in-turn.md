# Requests that are queued in a WebSocket's transaction each wait 9 s in turn

Status: open
Area: clients
Severity: refusal

- Symptom: A request in a transaction on a WebSocket gets `STREAM_EXPIRED` only after about 18 s, and not within 10 s
- Trigger: It was sent before the answer to an earlier request of its stream, while the tenant had no writer for over 9 s. That takes more than one fault
- Remedy: None is needed, since nothing is applied. To have each answer in time, await it before you send the next request

**Found** by an independent tester (a model), in one run of `paddock verify`. With two of four workers down, a `COMMIT` and the close of its stream took 12.8 s together. Release 0.5.0 does the same.

**Cause** A stream has one call at a time, and each call gets the whole 9 s. Outside a transaction, a refusal also fails the requests that are queued behind it.
Inside one, the refusal is a 200, so the next call starts with a new 9 s. A close that arrives a moment after its `COMMIT` is such a call too.

**Not tried** A call could be given only the patience that its first request has left. But the time that an earlier request's SQL has run must not count against it.
