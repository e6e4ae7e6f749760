# A sweep could delete a part of the past of a tenant whose long log 0.4.0 had restored

Status: fixed
Area: backups
Severity: loss

**Found by** a reviewer (a model), who read the code. It wasn't shown on real processes.

**Cause.** [An earlier fix](expiry-deletes-restored-tenants-live-file.md) read only 64 of a restore's checkpoints, and deleted an old file that a later one named.

**Fix.** If checkpoints are left unread, and they may be a restore's, the sweep spares every file from before that restore. A restore's lease is a million above those files', and no file of a lease in between is in use.
Reading on without a bound would have made some sweeps of a busy tenant read a week of its log.

**Cost.** A restored tenant's old files may outlast the retention, until a sweep begins within 64 checkpoints of that lease's end, or in a later lease.

**Test.** `TestASweepSparesThePastOfARestoreWithMoreCheckpointsThanItReads`.
