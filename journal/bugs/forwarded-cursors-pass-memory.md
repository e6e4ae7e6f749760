# A worker that forwards cursors to slow clients passes `--memory`

Status: fixed
Area: overload
Severity: outage

Found by an independent tester (a model). It needs no fault, and one tenant.

**Promise** A worker keeps its resident memory within `--memory`, and "past its share of `small_answers`, a slow client holds disk, and no memory" (docs/internals/admission.md).

**Steps** Start workers with `--memory 512MiB`. Through one that isn't the writer, open 80 cursors on a row of 8 MB, one after another, and don't read them yet. `@tursodatabase/serverless` sends every query as a cursor.

All are let in, and that worker goes to 935 MiB, or 11 MB for each. Every run. With 150 on a row of 4 MB it was 894.

**Control** As pipelines, 17 are let in, the rest are refused, and it peaks at 227 MiB. Cursors through the proxy, which goes to the writer, were refused in time too.

**Cause** `readStream` (internal/worker/front/router/forward.go) reads a cursor's first part into memory with no claim, and `serveSQL` spools only an answer that has no rest. The writer has sent that part, so its own pool no longer counts it.

**Fix** The forwarder reads only 16 KiB of an answer that has a rest, and copies the remainder as its client takes it. So the part stays with the writer, whose pool `streams` counts it, and which no longer makes an uncounted copy of it.
A cursor's answer that comes whole, and has over 256 KiB, takes a claim as it arrives, as a pipeline's does.

Spooling the first part was the other way. It would cost a write to the disk for every long cursor, and the writer's own cursors lend their buffers, so it needed a second path.

**Cost** Forwarded cursors now meet the limit that those at the writer always did. In the steps above 2 are let in, and each other gets 429 after 5 s. The forwarder peaks at 111 MiB, and the writer at 240.
If the writer fails within a first part, past its first 16 KiB, the cursor is cut short, as in any later part. It used to be sent again.

The case that showed the bug opens its 80 one after another, so it now passes the rig's limit of 330 s. With all opened within 4 s, 6 were served and 74 got 429, the last after two minutes,
and the forwarder and the writer peaked at 121 and 266 MiB. Sent straight to the writer, they fared the same.

**Not covered** By reading, the transport keeps up to 512 KiB of each unread cursor at the forwarder, in no pool. Only the writers' pools and the limit on connections bound their number.

**Tests** `TestAForwardedCursorIsNotReadAheadOfItsClient` and `TestAForwardedCursorThatComesWholeNeedsMemory` in `router`.
