# With every disk slow, a change of standbys stops a tenant's commits

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it, as what is left of [the same with one slow disk](slow-log-read-stops-commits.md). With 20 ms for each read on every worker, and
1,000 scattered records in the log, draining a standby stops the tenant's commits for 21 s. 0.2.0 paused for 0.1 s. A new lease counts a copy only once it has been
read back, which is what keeps [a takeover from trusting a damaged log](takeover-trusts-unread-log.md), and here no member can read quickly.

**Cause.** Only the writer read its log back before it claimed. The standby that stayed began at its attach, when answers already waited for it. A new standby's copy and a checkpoint both go through the writer's slow disk, so neither came sooner.

**Fix.** A writer that is still reading after 200 ms asks the standbys that will stay to read theirs too (`Prepare`), and claims once one has. The old lease commits meanwhile. If it can't, the writer claims at once, as before.
A standby uses that reading only for the lease that it was asked about, and not after another takeover's fence. Every older record is still read on two members before a head frees a copy. The model is unchanged: it doesn't say when a log is read.

With the load above, the longest of 55 s of writes took 10 ms, and the standby was replaced after 21.1 s.

**Cost.** Two more kinds of message, which a quick disk never sends. A slow writer replaces a standby up to 400 ms later.

**Not built.** To let the standby count its copy unread, since the writer has read its own, is simpler. But the head would then free a sound copy for one that may be damaged.

**Test.** `TestCommitsGoOnWhileEveryMemberIsSlowToReadItsLog`, in `worker/replication/protocol`.
