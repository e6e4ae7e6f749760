# A time up to a minute ahead meant now

Status: fixed
Area: tenants
Severity: wrong

**Found** as a lead by an independent tester (a model), who read the code. It repeated: an export at a time one second ahead lacked a commit that was made before that time.

**Cause** The minute was slack for a caller whose clock is ahead. But such a time then named one content at the first call, and another later.

**Fix** An export, a fork or a restore waits for a time that is up to 2 s ahead, before it takes its checkpoint, and refuses a later one. Refusing them all would fail `--at-time "$(date ...)"` on any
machine that is a little ahead. Deleted tenants and backups keep the slack, since no commit can be added to them. `TestATimeAheadIsAwaitedOrRefused` in `e2e` shows it.

An independent tester (a model) tried a restore too. It refused a time 30 s ahead, which 0.3.0 took. With one 1.5 s ahead it waited, held up no write meanwhile, and kept every commit before that time.
