# `acme@1041` was the past in a command, and the writable present in a URL

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). The manual warned of it.

**Cause** In a URL, digits named a lease, by which a resend with the admin token avoids a later tenant of the name.

**Fix** A lease is now written with a leading zero, as in `acme@07`, and a number alone is refused with both spellings. Commands refuse the zero. We wanted `acme@lease-7`, but that may be a tag's name, and a worker of 0.6.0 takes it for one. It reads `07` as lease 7, so new clients and proxies work beside it, and need no level.
A number alone still names a lease in a request with a key and a stamp or a clock, since 0.6.0's clients and proxy send that. The new ones refuse it themselves, before they add those.
Our first fix went by the level instead, and [broke the earlier clients](finish-breaks-earlier-clients.md).

**What remains** Through 0.6.0's proxy or clients, the number still reads the present. Nothing in their requests tells their own resends from a user who means a txid.

**Test** "bad moments" in `e2e/past_test.go`.
