# A reused key got the first answer, if the two bodies had one hash

Status: fixed
Area: storage
Severity: wrong

**Found by** an independent tester (a model). We had [seen it by reading](checkpoint-drops-update-with-same-page-hash.md), and left it, because the hash is stored.

**How it showed.** Two `INSERT`s with two amounts swapped, and eight chosen letters, were sent under one key. The second got 200 and was never applied, where `KEY_REUSED` is promised.

**Cause.** A receipt knew its request only by XXH3, whose collisions take no search.

**Fix.** The stored hash stays. From level 3 a client's receipt also keeps 64 bits of the body's SHA-256, and both must match. Keeping the body itself would cost up to 32 MiB for each key.
Our first idea was to put the new hash in the old field, and accept either. But XXH3 can be made to give any value, so a body could have matched that too.

**Cost.** Nine bytes for each such receipt, and one SHA-256 of each request that has a client's key. Receipts from before `upgrade finish` stay as they were, until they expire within a day.

**Test.** `TestABodyWithTheSameHashDoesNotGetTheFirstAnswer`.
