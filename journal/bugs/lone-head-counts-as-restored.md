# A head that reached only one store counts as restored

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it by reading. It was not seen on real processes.

**Promise** `restore-cluster` can be run again, and brings back "everything in the snapshot" (docs/operating/backups.md).

**Cause** A rerun skips a name whose head is the snapshot's tenant. `restored` (internal/worker/front/admin/rebuild.go) settled that head, but ignored which one had won.
That was mended with no test. A developer (a model) who wrote the test found that a head with members still wasn't settled at all. That takes a publish of the restore and one of an opening that each reach one store.

**Fix** Both kinds are settled, and the winner is judged. If it is the reservation, the name is reported, and the next run restores it.

**What is left** A head with members whose lease is being taken over can't be settled without disturbing that, and still counts. It would take both lone publishes, and a further claim during the rerun.

**Test** `TestAHeadThatWasOnlyReadDoesNotCountAsRestored`, which fails without either part.

**Since then** [workers restore tenants themselves](../restore-on-demand.md), and that test went with the calls that it used. Its successor is `TestNothingIsLostOrRevivedWhateverHappensDuringARestore`, whose storage has lone heads.
