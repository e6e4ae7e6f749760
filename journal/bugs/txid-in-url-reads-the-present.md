# `acme@1041` was the past in a command, and the writable present in a URL

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). The manual warned of it.

**Cause** In a URL, digits named a lease, by which a resend with the admin token avoids a later tenant of the name.

**Fix** A lease is now written with a leading zero, as in `acme@07`, and a number alone is refused with both spellings. Commands refuse the zero. We wanted `acme@lease-7`, but that may be a tag's name, and a worker of 0.6.0 takes it for one. It reads `07` as lease 7, so new clients and proxies work beside it, and need no level.
Until the upgrade is finished, a number alone still names a lease if the request has an idempotency key, since 0.6.0's clients and proxy send that. A proxy gives every request a key, so through one the bug lasts until then too.

**Cost** Once the upgrade is finished, 0.6.0's Go client, `paddock-fetch`, shell and proxy can't send SQL with the admin token or a named one. Tenants' own tokens aren't affected. Nothing in a request tells those clients from a user who means a txid.

**Test** "bad moments" in `e2e/past_test.go`.
