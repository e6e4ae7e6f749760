# One worker's bad certificate failed requests that the others would have served

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it.

**How it showed** One worker of three had an expired certificate, or one for another name. `paddock shell` failed on its tenants 20 times of 20, other commands a third of the time, and each proxy gave a 503. Killing that worker instead failed nothing.

**Cause** `broken` in internal/clients/delivery/failure.go made any refused certificate final, so that a wrong `--ca` is told at once.

**Fix** The request goes to another worker. It fails once every given URL has been refused so, or when its time is up.

**Cost** With a wrong authority, the error comes after one attempt or more at each URL.

The status [said that all was well](expired-certificate-looks-well.md) meanwhile, which has its own entry.

**Test** `TestOnlyEveryWorkersBadCertificateFailsACall`, which fails without the fix.
