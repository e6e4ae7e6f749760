# No cluster can be founded on MinIO

Status: fixed
Area: storage
Severity: refusal

**Found** by an independent tester (a model). `paddock init` failed at once with `XMinioInvalidResourceName`.

**Cause.** The check for empty storage lists Paddock's own names by the prefix `heads/.`, and MinIO refuses a lone dot between slashes.

**Fix.** For such a prefix, the bucket's client lists from the start of the folder, and stops at the first key beyond the prefix. Those names sort first, so that costs nothing.
`TestOnARealServer` shows it with a proxy that refuses as MinIO does. The contract of storage and the lists of leases also passed on MinIO of 2025-01-20, in one run by hand.
