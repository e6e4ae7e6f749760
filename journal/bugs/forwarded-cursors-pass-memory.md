# A worker that forwards cursors to slow clients passes `--memory`

Status: open

Found by an independent tester (a model). It needs no fault, and one tenant.

**Promise** A worker keeps its resident memory within `--memory`, and "past its share of `small_answers`, a slow client holds disk, and no memory" (docs/admission.md).

**Steps** Start workers with `--memory 512MiB`. Through one that isn't the writer, open 80 cursors on a row of 8 MB, one after another, and don't read them yet. `@tursodatabase/serverless` sends every query as a cursor.

All are let in, and that worker goes to 935 MiB, or 11 MB for each. Every run. With 150 on a row of 4 MB it was 894.

**Control** As pipelines, 17 are let in, the rest are refused, and it peaks at 227 MiB. Cursors through the proxy, which goes to the writer, were refused in time too.

**Cause** `readStream` (internal/worker/front/router/forward.go) reads a cursor's first part into memory with no claim, and `serveSQL` spools only an answer that has no rest. The writer has sent that part, so its own pool no longer counts it.

**A right result** The first part is claimed or spooled as a whole answer is, or is copied in pieces as the rest is.
