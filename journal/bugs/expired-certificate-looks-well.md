# The status says that all is well while a worker's certificate for clients has expired

Status: fixed
Area: operations
Severity: wrong

**Found** by an independent tester (a model), with [the requests that such a worker failed](one-bad-certificate-fails-requests.md), which are fixed.

**How it shows** One worker's `--tls-cert` has expired, so every client that checks it refuses that worker. The status says "All is well: any one node may fail", and no metric has the expiry.

**Cause** Nodes judge each other by their peer connections, which have other certificates. Nothing judges the one that clients see.

**Fix** With its load, a worker says why the certificate that it serves is out of date, if it is. It goes by the cluster's time, and first looks for a renewal as a handshake would, since refused clients may have stopped coming.
The status names it. That makes the cluster not redundant if fewer than two other workers serve. A worker of 0.2.0 sends no such field, and is taken to be well.

**What isn't judged** The name and the authority, since only the clients know which they expect: behind a load balancer the name is rightly not the worker's. Nor is the chain beyond the issuer, where an expired cross-signature may do no harm.
A proxy's certificate isn't known to the cluster. Nothing warns before an expiry, and no metric has it.

**Cost** `status --wait` now fails on an expired certificate that no client checks, as behind some load balancers.

**Tests** `TestTheStatusNamesAWorkerWhoseCertificateHasExpired` in `e2e` fails without the fix. `TestWhichCertificatesAreOutOfDate` and `TestARenewalIsNoticedWithNoClient` have the rest.
