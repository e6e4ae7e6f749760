# Leads on the stores, the checks on storage, and the status

An independent tester (a model) left these. Each says how far it was taken.

- A worker that started while cut off from S3 enrols late, and so counts as later than a replacement that started after it. The replacement exits, even if the old one reaches only S3. Seen twice; the guarantees nearly cover it.
- A new group on this release can't fetch from a group on 0.2.0, which refuses `hand_over` as malformed. The move goes on once that group is upgraded. Seen once. Slots that were sealed before such a refusal would stay sealed: not tried.
- If two groups each lose two stores and the workers restart, `accept-loss --stores` reaches only the first, and must be run again. The status says so. Seen once.
- Two empty stores beside a third that still runs 0.2.0 have no roster to go by. Not tried.
- A worker saves its mark in the loop that looks for a replacement, so a hung disk would stop both. Not tried.

A developer (a model) followed up these others, on real processes unless it says otherwise.

| Lead | Result |
|---|---|
| A worker that was down while the others' marks were deleted stops them when it returns | It stops those that ask it, as it should. Deleting its own mark was enough, in one run |
| A hung disk stalls a move of slots, perhaps under the seal | Not with the fsyncs of any one of the six stores hung, nor the reads of three. No open took over 2.1 s. A hung disk in the new group makes the move about five times slower |
| Drains of the last two workers at once hang | Ten of ten ended within 1.7 s, under load, with no failed request |
| Groups' empty updates of the map feed on themselves | Never shown. A group now updates its copy only when the content differs, so an empty update starts no other |
| Consent from `accept-loss` lingers | By the code, it is withdrawn when its call ends. Not run |
| Accepting an old copy also loses commits from before the copy that were in no checkpoint | The copy never had them, and the logs continue a later checkpoint. The table of disasters now says so |

The tester also read three changes to tests, and found that none hides a fault. `judge_test.go` now expects "not redundant" from an unfinished search, which is stricter.
`loss_test.go` goes by starts in place of directories, with the same expectations. `Process.Pause` only waits for the signal to take effect.
