# Leads on the stores, the checks on storage, and the status

An independent tester (a model) left these. Each says how far it was taken.

- A worker that started while cut off from S3 enrols late, and so counts as later than a replacement that started after it. The replacement exits, even if the old one reaches only S3. Seen twice; the guarantees nearly cover it.
- A new group on this release can't fetch from a group on 0.2.0, which refuses `hand_over` as malformed. The move goes on once that group is upgraded. Seen once. Slots that were sealed before such a refusal would stay sealed: not tried.
- Accepting an old copy also loses commits from *before* the copy that were in no checkpoint yet. The table of disasters says "everything since the copy". Seen in three runs.
- If two groups each lose two stores and the workers restart, `accept-loss --stores` reaches only the first, and must be run again. The status says so. Seen once.
- A worker that was down while the others' marks were deleted stops them all when it returns. They keep its mark in memory, so deleting its file may not be enough. Not tried.
- Two empty stores beside a third that still runs 0.2.0 have no roster to go by. Not tried.
- A worker saves its mark in the loop that looks for a replacement, so a hung disk would stop both. Not tried.

The same tester read three changes to tests, and found that none hides a fault. `judge_test.go` now expects "not redundant" from an unfinished search, which is stricter.
`loss_test.go` goes by starts in place of directories, with the same expectations. `Process.Pause` only waits for the signal to take effect.
