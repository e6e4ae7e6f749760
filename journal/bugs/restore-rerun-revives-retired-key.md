# Running `restore-cluster` again revives a retired key, and ends tokens that nobody ended

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it.

**Breaks** "A tenant's token ends on its key's retirement", "Rotating a key keeps old tokens", and "`restore-cluster` can be rerun".

**Shows**

1. Run `restore-cluster --keep-tokens` while one tenant's file is missing from the place. It restores the rest, and says "mend these and run it again".
2. Make a new token. Then `key rotate` and `key retire 0`, as the manual tells you to after such a restore. The old token gets 401.
3. Put the file back, and run the same command again.

The retired key's token now writes, and the new token gets 401, "was retired". The control reruns before step 2.

**Cause** The fix for revived tokens brought it in. On a rerun `BeginRebuild` (internal/worker/front/admin/rebuild.go) sets `now.Older = restored.Older`, over whatever has happened to the ring since.
Without `--keep-tokens` that still ends every key that was rotated out since the first run.

**Right** A rerun adds no key that was retired, and drops none that the new cluster made.

**Fix** A rerun moves only the snapshot's keys, between the ring's accepted keys and a new list, `withheld`. Retiring a key takes it off both, so no run brings it back.
Leaving the ring alone on a rerun would have been shorter, but would silently ignore a `--keep-tokens` that was added or dropped. It costs one optional field in the ring.

`TestARestoreThatIsRunAgainLeavesRetiredAndNewKeysAlone` shows it.
