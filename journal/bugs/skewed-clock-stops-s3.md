# A worker whose clock S3 refused didn't start

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model), by reading.

**Cause** `RequestTimeTooSkewed` is a 403, which was taken as final. The SDK learns the skew from that reply, but a new process had given up by then.

**Fix** That code is tried again.

**Test** `TestOnARealServer`, in `internal/storage/s3`.
