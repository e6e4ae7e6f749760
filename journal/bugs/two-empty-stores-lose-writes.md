# Two stores on empty directories serve on without confirmed writes

Status: fixed
Area: storage
Severity: loss

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Each tenant has one linear history. A client sees its own acknowledged writes. No read shows a commit that later disappears.
- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

store-2 is down while a tenant takes a second row and sleeps. Then all three stores start, store-0 and store-1 on empty directories, as with a missing mount. `SELECT count(*)` gets 200 and 1, not 2. The status says "All is well". Seen in 2 of 2 runs. The control empties one store, and gets 2.

## Cause

A store merges from both peers (`internal/store/quorum/merge.go`), and counts an empty peer's answer as a full one. `internal/store/identity.go` lets each empty directory take the third's identity. Only a whole group of empty directories is noticed.

## The fix

Rule S4, in `model/directory.go` first. Each directory has a random id. The stores keep a *roster* of the directory on which each last caught up,
with a version for each seat, and merge it from each other's reports. A store that starts sends and takes no message until it has both peers' reports,
nor while two of the three are on other directories than the roster's. `paddock accept-loss --stores` seats those very directories, so it covers no later loss.
The messages between stores didn't change, so stores can be upgraded one at a time. All directories of earlier releases share the id 1.

What failed:

- Having the third store refuse to answer a merge. It would have to know both peers' present directories before it answered either.
- Having a waiting store only refrain from merging. A peer that had heard the report of its earlier start then merges from the empty directory. The model shows that.
- A flag for "has never caught up". It can't tell a group's birth from a loss, or notice a directory that was left behind.
- Holding back only the messages that a waiting store takes. Start all three on empty directories, and mend one mount: the mended store's questions
  made the two empty ones part of its storage, and they answered that no tenant existed. 0.2.0 did that too.

Cost: a start waits for one more round trip to both peers. Left: a copy of a directory has its id, so an old copy still counts as the one loss that a group bears.
The first roster is written within 200 ms of the storage's identity, and a store that is down from then on has none.

`TestTwoStoresOnEmptyDirectoriesWaitUntilOneHasItsOwn`, `TestAGroupOnEmptyDirectoriesWaitsUntilTwoHaveTheirOwn`,
`TestConsentLetsAGroupGoOnAndCoversNoLaterLoss` and the model's cases `S4` show it.
