# An export or a cursor outlasted a provider's withdrawn key

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** It was found by reading: work under way was checked again only for its token's expiry and its issuer's removal.

**Cause.** A token's source didn't name its key.

**Fix.** The worker that has checked the token keeps its key, and ends calls and long answers once a fetch lacks that. Another worker may have older keys, so the key isn't forwarded, and a write that already waits at another writer still runs. A cursor goes by its first token's key, even after a renewal.

**Test.** `TestWithdrawingTheLastKeyEndsItsTokensAndTheirWork`.
