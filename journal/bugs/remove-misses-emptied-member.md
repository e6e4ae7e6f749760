# `node remove` gave up a tenant's last copy without consent

Status: fixed
Area: replication
Severity: loss

An independent tester (a model) found it in 0.2.0.

## How it showed

Ten commits are acknowledged by a writer and one standby. After a power cut that standby is replaced under its name, empty, while the writer's machine is still off.
A plain `node remove` of the writer got 204. The writer could then never start again, and `accept-loss` left 0 rows.

## Cause

Three places decided whether a member was lost, each in its own way. `node remove` counted only removed names, and didn't scan at all if there were none.

## The fix

`roll.fate` in `admin/members.go` is the one test: removed, on another directory, or lacking the replica. A worker's enrolment now names its directory, so one that
came back empty and stopped again still counts. No head shows an old copy of a directory, so `node remove` also asks the running members for their replicas.
Each removal without `--accept-loss` now costs a scan of all heads.

Two more faults of `accept-loss` came from leads:

- With a tenant's writer and a standby down, it answered that nothing waited. It now gets 504, and names them.
- Consent lasted until its takeover answered, even if the call had ended. It is now withdrawn with the call. We found no way to make it cover a later loss, so no test shows that.

A removal while another member is only down still passes. That member may return with its disk, and refusing would make every pair of dead workers need consent.

`TestRemovingAWorkerNeedsConsentIfAnotherHasLostItsReplica` and `TestEveryWayToLoseAMemberCounts` show it.

**The finder's script** now fails in its set-up, since it empties a worker's directory as if that held only folders, and the disk's probe is a file there.
With files removed too, it gives a right result: the removal gets 409, and all 10 commits are there. A developer who wrote neither change checked that.
