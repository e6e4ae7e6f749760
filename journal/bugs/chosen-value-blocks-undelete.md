# A chosen value made undelete, fork and `backup restore` fail

Status: fixed
Area: storage
Severity: outage

**Found by** an independent tester (a model), who forged a page's XXH3.

**How it showed.** A blob was chosen so that its page had the hash of zeros once its free space was scrubbed. Every commit succeeded. But a fork, an undelete, a restore from a backup and the import of the tenant's own export all failed.

**Cause.** [An earlier fix](checkpoint-drops-update-with-same-page-hash.md) refused such a page when SQLite wrote it. We had assumed that no other pages are stored, but copies are scrubbed first.

**Fix.** A page that isn't zeros, and has their hash, gets the hash 1. So every page can be stored. 0.4.0 would call that page corrupt, so the refusal stays until `upgrade finish`, and says so.
We also considered having the scrubber leave one unused byte set. That needs no level, but it would have been a second special case, in a package that knows nothing of hashes.

**Cost.** By reading, a log of 0.4.0 that holds such a forged page no longer replays. That release would have stored the page as zeros at its next checkpoint.

**Test.** `TestAPageWithTheHashOfZerosIsRefusedAndNotDropped`, at both levels.
