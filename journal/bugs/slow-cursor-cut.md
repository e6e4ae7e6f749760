# A cursor or an export that is read slowly, but steadily, is cut off

Status: fixed
Area: overload
Severity: refusal

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Headers may have 8 KiB. A body may take any time, but is cut after a still minute.
- A reading cursor has no size limit. A stream that fails never ends cleanly.

## How it showed

A client reads 30 MB at 10 kB/s, ten reads a second, and after 90 s reads the rest at once. Its receive buffer is small, so bytes move on the wire all the time. The answer breaks off at under 4 MB, which is what the socket already held. That happens to a cursor, a cursor through the proxy, and an export. 3 of 3 runs. At 200 kB/s all three come whole.

## Cause

internal/base/httpconn/conn.go gives each `Write` one minute, and takes its timeout for a standstill. Linux wakes a blocked writer only when about a third of the send buffer is free, and that buffer grows to 4 MB. So a reader below some 20 kB/s, such as one that handles ten rows a second, makes no progress that the server sees.

## A right result

The connection is cut only if the client has taken no bytes for a minute.

## Fix

Twice a second, the listener asks the kernel how many bytes the client of each blocked write has acknowledged, and moves the deadline on if that has risen.
That alone didn't help through the proxy, which then read from the worker in bursts of a megabyte, two minutes apart. So a socket now takes only 128 KiB beyond what is on its way (`TCP_NOTSENT_LOWAT`).

A client's own kernel may hide its reads: with a receive buffer that has grown to megabytes, it asks for more only when a sixteenth is free. No server can tell that from a client that has stopped.

**Test.** `TestAnAnswerIsCutOnlyOnceItsClientTakesNothing`.
