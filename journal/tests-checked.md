# Are the changed tests as strict as they were?

These are the verdicts of a reviewer (a model) who made none of these changes. They cover the changes to existing tests and checkers from bdd0df03 to 76ee8508,
and some earlier ones that followed a failed run. A verdict comes from reading, unless it names a run. Nobody else has checked the reviewer's own repairs.

## Weaker, and now restored

No restored test found a bug in the product.

**The comparisons with plain SQLite** (b665f2b1). `model_test.go` and `lookalike_test.go` took back every `foreign_keys=OFF` that SQLite would ignore or forget, so they compared nothing that follows one.
They now send only the drawn statements. `refusals_test.go` works out from the plain database alone where the manual's refusal is due. There it must come, and everywhere else the result must be plain SQLite's.
The plain database doesn't run a refused statement, and rolls back its transaction, so later answers show whether the refusal changed anything. After each close, the tenant must remember exactly the switches that were left set.
After a refused cascade the test ends them as the error advises, so that real cascades are compared again.

Three faults were planted in the engine, and each was caught:

| Fault | Look-alike seeds that failed, of 120 |
|---|---|
| An `OFF` in a transaction refuses nothing | 5 |
| The `OFF` of a closed stream refuses nothing | 13 |
| An `ON` in a transaction refuses too | 3 |

Without them, 1,200 cases of the model test passed, and so did 1,199 of 1,200 look-alike seeds. Seed 1175, which CI doesn't run, gets the same rows from `PRAGMA foreign_key_check` in another order of tables.
The reviewer's first model was wrong: it wanted a refusal for a `DELETE` of a parent that had already gone, and had left orphans.

**The checker's answers** (42912bce). Under several faults, `verify` excused a failed wait for rowids in any step, even a read. It also passed a `COMMIT` that succeeded afterwards, though that error loses the transaction.
It now excuses only steps that write, and counts the transaction as lost. Two new cases of `TestConcurrentTransactionsAreJudged` failed before that. The excuse has [since been narrowed](bugs/verify-rejects-busy-for-rowids.md) to faults that others inject, so no trial has it.

**The mock of a slow link** (54d0b3e5). It had stopped every upload, and came to pass those of up to the product's own `earlyBytes`. So nothing tested the recovery of a worker whose link had passed none, or that nobody is marooned if no worker's link does.
Both tests now run on both kinds of link, the dead one with its old bound of 128 KiB, and the mock has its own number. `TestALargeUploadGetsTheTimeThatItNeeds` rightly runs only on the slow link, since waiting on a dead one was the bug.

**The proxy's late standby** (117e2df3). The cases that need a yes tried again after any no, for a minute, so a proxy that ignored most verdicts would have passed. They now do so only if the request took the 3 ms after which a verdict can be late.
That passed 160 runs, four at once on two cores. The cases that must not show the answer never tried again.

**`TestARestartedPartKeepsTheTimeOfItsOwnShare`** never looked at the mark. It now requires the very time that the part had reached, and fails there without the fix.

## Weaker in one corner, and left so

| Change | Verdict |
|---|---|
| a6c9458e, the benchmarks' rates | On eight cores, as in CI, the load is as before. On fewer it is lighter, and still no request may fail |
| 7918b1fa, a joined run of `verify` | Every book must still be read. But the removal is noted as a fault from the run's start, which excuses that worker's failures and any refused move. That mattered only without `--faults external`, and such a run has since stopped excusing removals |

## As strict, or stricter

| Change | Why |
|---|---|
| d2f52c8f, eight cores for the benchmarks | The test didn't change, and had the whole machine before there were shards |
| 9af770d1, the idle tenant | It had stopped waiting for standbys, but ca8534c2 put that back |
| Tests that moved to the tag `long` | `.ci/run` builds every package with `faults,long`, and asks each program for its tests. `devtest.Long` also lets them run under `-race` |
| `e2e/plain_test.go` | It adds only `get_autocommit`, and every result must still be plain SQLite's |
| `feed/mirror_test.go` | A key may come twice only as a delete and then an insert with another spelling, as the manual says. It gained two checks: no update changes a key, and no key is inserted while it exists |
| `engine/loss_test.go` | It wants a longer phrase |
| `engine/mend_test.go`, `tenant/reindex_test.go` | The tests that went pinned open bugs. Their successors require the right result, at the same size |
| `engine/setup_test.go`, `tenant/notes_test.go` | They follow the rule that ending another token's note takes a comment. A new test shows that a bare `ON` doesn't |
| `backup` | The set-ups take the rig's lock, and every caller of `hasAside` already wanted one aside. The test of waiting tenants also bounds the checkpoints |
| `e2e/goclient_tx_test.go`, `e2e/released_values_test.go` | One checks the errors' codes too, and the other has a narrower exception |
| `lab/sim` | It runs at the first level too |
| `delivery`, `cluster`, `migrate`, `engine/mend_hard_test.go` | They follow new names and signatures, or check more |

The rows that left `openbugs/table_test.go` weren't checked against their fixes.

## Tests that could fail now and then

The packages' tests that were added since bdd0df03 passed ten runs each under `-race`, on two cores. The long `TestASearchIndexOrAKeyIsRepairedOverSeveralCommits` was left out, as were the few that were added during this review.
The 26 new tests of `e2e` passed once or twice each, without `-race`, before the reviewer's limit of six minutes ended the run.

One weakness showed by reading, and never in a run. `crashAfterPublishing` in `cluster/frontier_test.go` allowed for a slow disk only if the publish itself had waited.
But a publish doesn't wait at all if an earlier save is already overdue. Its clock now starts before any save can.

## From feb70b19 to de1c515a

Another reviewer (a model) read these changes, and made none of them. Nobody else has checked its repairs.

| Change | Verdict |
|---|---|
| f395488e, the checker | It is stricter. Under its own faults, `verify` excuses no more than 0.4.0 did. Under faults that others inject, it still excuses a removed worker and a wait of 5 s for rowids |
| `enginetest` | It demands the refusal of a count just where the manual has one. But a refused `last_insert_rowid()` hid the two counts beside it, so the audit now reads those apart too |
| `FuzzDecoders`, `receipt`, `e2e/restore_amended_test.go` | They were weaker, and are restored. The first no longer unpacked answers, the second let a phrase take a reserved code, and the third had lost a check |
| 7c1a5f84, `engine/setup_test.go` | It is weaker, and left so. A dump into a tenant with tables [leaves cascades refused](bugs/exit-with-keys-off-leaves-cascades-refused.md) again, as the price of [fixing a loss](bugs/create-table-script-ends-keys-off-note.md) |
| `openbugs` | Three cases now show what a fix left over. The cases that were deleted weren't run against their fixes |
| The model, the simulation and the other tests | They follow new signatures, or check more |

The packages' new tests passed five runs each under `-race`, but for three that came during the review. The new tests of `e2e` ran at least twice without it. Three tests failed now and then:

- The test of an unreadable head sometimes sent its commands to the worker that it had killed. It now chooses one after the kill.
- The test of a restore to after a migration failed in one of 18 runs. The likely cause is a known race in the product: a tenant that migrates just as the restore wakes it is held.
  That race remains. The test now restores six tenants, of which one must go unheld, and allows a hold only if the restore undid the migration.
- With random seeds, `model_test.go` failed when a refusal closed a stream with a temporary table. It was meant to allow that, but had misspelled the error.

## From 9fadf88c to c4b8de84

A third reviewer (a model) read every change to an existing test, and made none of them. Nobody else has checked its two repairs.

| Change | Verdict |
|---|---|
| `TestATenantThatWasOnItsWayWhenItsGroupWasEncryptedIsConvertedAtOnce` | It is stricter. It keeps both checks, and also reads the status before the tenant has a head |
| Stolen time, in `cluster/load_test.go` | It was weaker, and is restored. The average had lost its upper bound |
| Stolen time, in `balance_test.go` | It follows a new rule. A worker now sheds for its queue, and no longer for stolen time alone, so that check has gone. A robbed worker must still be given nothing, and the order must come a round sooner |
| `TestOnlyWholeSettingsProveALevel` | It was weaker, and is restored. Settings with quoted strings rightly prove no level now, but it had stopped reading them. They must be written back alike at the oldest level |
| `e2e/released_features_test.go` | It is as strict for the data of every earlier release. Only that of 0.6.0, which guessed nothing, skips the question |
| `store/tidy_test.go` | It has the same checks, at level 3. `TestAStoreThatMissesASlotsWholeAbsenceErasesWhatWasDeletedMeanwhile` shows that marks go at level 4 too |
| `convert/namesakes_test.go` | It is stricter, by two restores from a backup |
| `e2e/manual_sessions_test.go` | A lone "…" now matches any lines. Only the page on deployment has one, and it had no such test before |
| `tenant/evict_test.go`, the dashboard's and the others | They have moved, follow new signatures, or check more |

## From 90a48ba4 to 46e6028f

A fourth reviewer (a model) read the changed and deleted lines of existing tests, and made none of those changes. The verdicts come from reading. Nobody else has checked its repairs.
Another developer (a model) has those of prunes, tags and `backup/changed_test.go`.

These were weaker without need, and are restored. Several had gone with level 3, though a part of what they showed holds at every level. None found a bug.

| What had gone | Its test now |
|---|---|
| A loss of stores from before an upgrade needs no confirmation. The offline upgrade has new code for that | `TestALossOfStoresFromBeforeAnUpgradeNeedsNoConfirmation`, now in `cluster` |
| Indexes that heeded case hide no other wrong index, and no damage | `TestIndexesThatHeededCaseHideNoOtherWrongIndexAndStopNoImport` |
| Settings are written back alike, and any bytes can be given to their reader | `settings/read_test.go`. The package had no test left |
| A change that can't be read has no time | `TestAChangeThatCannotBeReadHasNoTime` |
| The first two seconds of shedding after a failure | `TestAFailureInAFloodDoesNotEndTheShedding` now checks each of three seconds |
| Only a commit may be in doubt, which had come to excuse a PRAGMA in any style of transfer | `agrees` in `clients/c/test` excuses it only in the migration that sends it |
| The dashboard's notice of level 3 had lost its test | The notice is deleted too, since no cluster can show it |

These are looser, and stay so.

| Change | Why |
|---|---|
| The two tests that needed `-earlier`, and so never ran in CI, are deleted | Both ran beside the real 0.5.0, which can't join this release's cluster. The released data and `TestAnyPlanOfAnEarlierReleaseDoubtsTables` show the first one's upgrade. The three tests that still take that flag pose as the earlier release without it |
| Other tests of level 3, such as refusals of level 4's features, and repairs under either setting of `LIKE` | Their code is gone |
| No test builds one index under both settings of `LIKE` | The engine now refuses to. A repair rebuilds such an index whatever made it wrong |
| `verify` lets a prune be refused for the cluster's absence even with no fault, if it then succeeds with `--cluster-is-gone` | That other developer chose it, since faults can hide the holds. To tie it to a fault would be stricter, and wasn't done |
| `backup/changed_test.go` counts one read of each part of the index, and one listing of each folder, as free | The runs need those since their fixes. That developer restored the other bounds |
| `TestAFailuresBacklogIsServedOldestFirstAndWaitsAtTheGate` first waits for the failure to be noticed | It has a real table of health in place of a flag. Its checks are the same |
| An order with a dead worker expects `OUTCOME_UNKNOWN`, in three tests | That is the new rule. Each still checks the order's effect |
| `TestANewEpochIsAboveAllEarlierOnes` has lost an epoch of the far future | Revoking all tokens now undoes one, which has its own test |
| Two bodies are no longer required to go unrecognised in `stock` | They are a refused client's with their keys in another order, which must now be recognised |
| Python's `CheckPragma` is excused | `count_changes` is now refused. Two excuses of locking have gone |
| `TestEveryFunction` gives the decimal functions a number in place of JSON | They now refuse text that is no number |
| Two shreds have gained `--left-behind` | A key that only the backup has is now reached only on that waiver |
| `amendsCentsAgain` no longer expects `migrate add` to be refused | The operator must now add what was lost before confirming. All writes are refused until then, which is stricter |

The rest follow new signatures, words or levels, or check more.

The reviewer also made the open bugs' cases stricter. Each names its symptom, and any other failure counts as a broken set-up. A race must show in one of five tries, where a miss used to pass.
The controls now run in CI. That of `turso-replica-reads-otherwise` had been broken unnoticed, since it used a client that it hadn't allowed.

## Do the tests fail without their fixes?

A developer (a model) undid these fixes together in a copy of 780c0658, or switched off the line that decides. The test of each failed.

| Part | Fixes |
|---|---|
| The engine | `last_insert_rowid()` of another stream, Knex's next `BEGIN`, and which dump ends a note |
| Cursors | Lost packets, a late fetch, and a renewed token |
| Clients | The shell's end of a dump, `Commit` in `Transact`, a session's `PRAGMA`, the proxy's room, and a replica's sync |
| Large writes | Leaving the write turn, and storage that is only slow |
| Operators' tools | The audit log's masking, the dashboard, `writes_refused`, a new writer shown as stale, the packaged manual, and `status --wait` with no `--ca`, whose test hangs until its limit |

The tests of the masking and of lost packets call `detailOf` and `Unhurried` themselves, so neither would notice if the HTTP API stopped doing so.
That reviewer also let `paddock verify` [accept one more answer](bugs/verify-rejects-unread-statement.md). The lead developer (a model), who didn't write the change, checked it: the protocol prescribes that answer, it must still come inside a 200, and any later success in its transaction still fails the run. The seed wasn't run again.
The lead also checked another developer's change to `paddock verify`, which now records a WebSocket's send at the worker of its socket. A stream can't leave its socket, so the earlier record blamed the wrong worker. No limit or rule of the checker changed.
Eleven tests now confirm the record before they purge or shred, as a new refusal demands. The lead checked those too: each keeps its assertions, and the one that was replaced refuses more.
