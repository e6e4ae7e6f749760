# On S3, one tenant whose head couldn't be read stopped every other tenant's purge

Status: fixed
Area: storage
Severity: leak

**Found** by an independent tester (a model). A purged tenant's file was still in the bucket after 75 s.

**Cause** The search for names that are due failed if any of their heads did.

**Fix** Such names come last in the result, so the janitor does the others, and logs each that it can't read.

**Test** `TestOnARealServer`, in the part about a head that can't be read.
