# The status says that all is well while a worker's certificate for clients has expired

Status: open

**Found** by an independent tester (a model), with [the requests that such a worker failed](one-bad-certificate-fails-requests.md), which are fixed.

**How it shows** One worker's `--tls-cert` has expired, so every client that checks it refuses that worker. The status says "All is well: any one node may fail", and no metric has the expiry.

**Cause** Nodes judge each other by their peer connections, which have other certificates. Nothing judges the one that clients see.

**Not fixed** No fix was tried, for lack of time. Each worker would have to report its certificate's expiry.

**Case** `openbugs/cases/expired_certificate_looks_well.py`.
