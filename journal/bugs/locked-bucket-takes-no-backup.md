# A bucket with Object Lock took no backup

Status: fixed
Area: backups
Severity: refusal

**Found by** an independent tester (a model), from Amazon's documentation, and shown on a mock.

**Cause.** Amazon refuses an upload with no checksum if the bucket has a default retention. Paddock had told the SDK to send checksums only where they are always required.

**Fix.** Every upload has `Content-MD5`, and one that the server finds garbled is sent again. The SDK's own checksums would do for Amazon, but over TLS they come as trailers, which some other servers don't know.
MD5 runs at about 0.6 GB/s a core, on checkpoints and backups and never on a commit's path.

**Test.** `TestOnARealServer` in `storage/s3`, behind a proxy that demands the header. It hasn't run on Amazon's S3.
