# A tenant still waits after its workers get their own disks back

Status: open

An independent tester (a model) found it, on real processes.

**How it shows.** Two workers are started on old copies of their disks by mistake. Their tenants wait, rightly, and the error says to start those workers with their former directories.
Meanwhile any other tenant commits through them. The operator then puts the real directories back, whole. Both workers log `the log is damaged or an earlier copy`, and the tenants go on waiting.
Only `accept-loss` ends that. In our runs it then lost nothing, but it says that it may have.

It showed in 4 runs of 4. With no commit while the copies run, the tenant resumes. Before workers noted their logs, it resumed with such commits too.

**The promise.** "If the cause is a mistake, such as a missing mount, undo it: the tenant goes on by itself, with nothing lost" ([operate.md](../../docs/operate.md#tenants-that-wait)).

**Cause.** [The note of a log](recent-copies-lose-commits.md) is one offset for each directory, and a copy has the directory's identity. A start on the copy goes on in a later segment, so its first record raises the note past
the end of the real log. The real log then counts as damaged at its end, and every replica in it owes an unknown end, even one whose lease began and ended before the copy ran.
The real log does lack what the copy took meanwhile, but that belongs to later leases, whose missing replicas T2 notices anyway.

[`returned_disks_count_as_copies.py`](../../openbugs/cases/returned_disks_count_as_copies.py) shows it.
