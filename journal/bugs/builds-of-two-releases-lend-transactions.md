# Builds of two releases lent each other transactions, and lost some

Status: fixed
Area: transactions
Severity: refusal

**Found** by an independent tester (a model), with a new writer and a standby of 0.6.0. All 20 lent transactions that wrote a migration tool's table were lost, and nothing wrong committed.

**Cause** A writer lends only to a standby of its own version. This code still called itself 0.6.0, and neither build had a commit recorded in it.

**Fix** The number now rises with the first change after a release. `TestEverythingHasTheReleasesNumber` ties it to the changelog's first section.
