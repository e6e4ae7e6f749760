# Torn and damaged logs, and slow stores

An independent tester (a model) tried the fixes to the log's format and to the stores, on real processes. It found [one bug](../bugs/own-upload-maroons-worker.md).

## Tried, with nothing wrong

- **Torn writes.** About 40 rounds: all three workers killed under load during a delayed fsync, with random sectors of each log's last write zeroed. Each round killed them again, and half also damaged a segment's first beacon in one log. No commit was lost, and no tenant waited.
- **Two damaged logs.** 15 rounds of flipped bytes, bad beacons and zeroed runs of writes, with the third member sound or behind, and restarts between reads. Each answer was right or 503.
- **Full logs.** All stores stopped until writes got 429. Then one worker was killed, or all were restarted four times. Every tenant was served whole within 2 s of the stores' return.
- **The window on reads.** 600 cold writes, 30 or 40 a second, with 600 ms fsyncs on one store or all, one store 600 ms away, or one worker 540 ms from the stores. All got 200, within 4.3 s.

## Leads

- By reading, a writer with no standby confirms its reads through [the window on opens](../bugs/slow-stores-refuse-opens.md) too (`askConfirmation`), though they start no work. A burst of opens could hold up an open tenant. Not run.
- With two damaged logs, idle tenants wait even when the third log is sound and whole. That is the documented cost, but only `accept-loss` ends it, and where the third was whole it lost nothing in the tenants that were checked.
- `meet` takes any connected peer's word while the coordinators are away. Not tried with a removed or replaced worker.
- Not run: trial uploads on S3, groups that are added again, accepted losses of stores, a burst that swamps a group, and the eviction of tenants that were moved by hand.
