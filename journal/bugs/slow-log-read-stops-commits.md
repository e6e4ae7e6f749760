# A change of standbys stops a tenant's commits until a slow disk has read its whole log

Status: fixed
Area: replication
Severity: outage

**Found by** an independent tester (a model). The [fix for unread logs](takeover-trusts-unread-log.md) caused it.

**How it shows.**

1. Start four workers of a build with `-tags faults`, with `--balance=false`. Put two tenants on one of them.
2. Commit 1,000 small updates to one, each followed by 9 kB to the other.
3. Give the writer a `read_delay` of 20 ms. Commits still take 3 ms.
4. Drain a standby of the first tenant, or kill it.

That tenant commits nothing for 21 s, and its writes get 504. With 1,500 commits it is 31 s. Release 0.2.0 pauses for 0.1 s, as this build does with a quick disk.
The guarantees say that under one fault every tenant is served within 10 s, and that a dead standby holds up no commit.

**Cause.** An adopted record counts only once it has been read back (T4), also when a writer replaces its own standbys, and no answer leaves before that head is settled.
The reads run one after another, one for each record that lies over 8 KiB from the last. So the time goes by the number of records, and the bound of 2 MB says little.
The takeover's deadline moves with its progress, and slow reads don't make a worker hand its tenants over, so nothing ends the wait.

**Fix.** A writer reads its log back before it claims, while the old lease goes on committing with the standby that stays. What it appends meanwhile counts unread, as a new standby's copy does.
If nothing can commit, it claims at once, and the rest of the reading holds up the head as before. So every older record is still read before a head frees a copy.

A slow standby had the same effect where no third worker could take a new copy. Now, once answers have waited a second for T4's two disks, the writer also asks for a checkpoint.
If that comes first, the lease goes ahead with no standby, and the repair that follows has almost nothing to read. The model is unchanged: it has both forms of T4 already, and doesn't say when a log is read.

| With 1,000 records, at 20 ms a read | Longest pause | Standby replaced after |
|---|---|---|
| Slow writer, a standby drained (4 workers) or killed (3) | 0.1 s | 20.7 s |
| Slow standby, the other killed, 4 workers | 0.1 s | 0.1 s |
| The same with 3 workers | 1.0 s | 1.0 s |

**Cost.** A slow writer replaces a standby only once it has read its log, and then reads it again for the new one. So the tenant has two copies for twice as long as in 0.2.0.
The finder's script wanted the replacement within 5 s, as a check of its set-up, and so ends with "the standby was not replaced". The figures come from a copy that goes on writing until 5 s after the replacement.

**Left.** If the writer and the standby that stays both read slowly, commits still wait for that standby, or for the checkpoint. That takes two slow disks and a change of standbys. With every worker at 20 ms a read and a standby killed, commits went on for 21 s and then stopped for 21 s, where 0.2.0 pauses for 0.1 s. [That was fixed later](slow-disks-stop-commits.md).

**Wrong guesses.** The checkpoint alone left the pause at 20.7 s, since a checkpoint reads the log too, for the tenant's history. To serve at once and free the replaced copy later
wouldn't help: once the head doesn't name a copy, no takeover asks for it.

**Tests.** `TestCommitsGoOnWhileASlowWriterReadsItsLogToReplaceAStandby`, `TestACheckpointOvertakesAStandbyThatIsSlowToReadItsLog` and the others in `worker/replication/protocol/slowread_test.go`.

**Review** by the finder. The script was rightly changed. Its 5 s were no promise, and a script that stops before the replacement misses the moment that matters. The copy keeps the limit of 10 s and allows no error.
With one slow writer the pause is 0.1 s, through a drain's replacement, and in a move. No commit was lost in 67 rounds of slow reads with kills or power cuts, on three workers under load, some of which reached a lease with no standby.
