# Two workers that go back to recent copies of their disks lose commits unnoticed

Status: open

Developers (models) reasoned it out while designing [what happens to lost directories](../lost-directories.md).

A commit is acknowledged once two of a lease's three workers have fsynced it. If those two are both put back to copies of their disks from after the lease began,
the tenant opens without the commit, and nothing says so. Up to 15 minutes of commits, those since the last checkpoint, can go that way.

No fix is known. In one run two members fsync a commit, and are restored from just before it. In another the power fails before the commit. Every disk is the same
in both, and the second must serve. Waiting for all three members' fsyncs would end it, but a paused standby would then hold up every commit.

The expected failure [`recent_copies_lose_commits.py`](../../openbugs/cases/recent_copies_lose_commits.py) shows it.
