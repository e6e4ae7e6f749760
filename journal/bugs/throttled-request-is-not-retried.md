# Throttling with status 400 failed a request to S3

Status: fixed
Area: storage
Severity: refusal

**Found by** an independent tester (a model), on a mock. With a tenth of its requests throttled so, 23 of 32 creations failed.

**Cause.** Paddock retries by itself, since the SDK's retries don't cover a reply's body. Its list went by status, and the key service behind an encrypted bucket throttles with a 400.

**Fix.** It also retries every code that the SDK counts as throttling, with or without the prefix `KMS.`. Nobody has confirmed which of the two forms Amazon passes on.

**Test.** `TestOnARealServer` in `storage/s3`, with the fault `Throttled`.
