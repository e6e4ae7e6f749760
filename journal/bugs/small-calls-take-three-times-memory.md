# Seven calls of 4 MB, with no valid token, took a worker of 512 MB to 1.2 GB

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), with two million arguments in each `POST /db/acme/`.

**Cause** The adapter counted only the body's bytes, and converted it before anything had checked the token. The conversion allocates up to 1,150 bytes for each JSON value.

**Fix** A worker checks the token before it reads such a body. In workers and proxies, a scan that allocates nothing counts the values, and the conversion first claims what it will take from a budget of 128 MiB. A list of statements that needs more, which is about 100,000 values, gets 413.
Our first figure of 1,024 bytes a value was too low for empty objects, which the test showed. The answers of these calls are still decoded outside the pools.

**Tests** `TestAConversionTakesNoMoreMemoryThanItSays`, and the adapters' test in `e2e`.
