# Which tenants may write without a migration

## The problem

A migration converts every row that it finds. So a row that the new application writes before the migration runs is [converted twice](bugs/stuck-tenant-takes-writes.md).
Paddock can't see which application sends a write. It does know what it has told the operator: once `add` has succeeded, the new application may be running.

## Who refuses

| Rule | Trouble |
|---|---|
| Stuck and held tenants | It misses a pause. After `add` has succeeded, 95% of the tenants are cold and lack the migration. They are neither stuck nor held, and a pause or a smaller audience keeps them so |
| Every tenant that lacks a migration | `add --paused` and a canary would stop everybody else's writes |
| Only if the migration changes rows | A guess. A new column's default, a trigger or a rebuilt table changes what a write means too |
| Tenants that lack a step which was ever promised to them | Earlier releases kept no such history, and their `roll-back` left tenants held before a paused step. An operator may also deploy although `add` failed on one tenant in a million |
| The first and the last together | **Chosen** |

The plan already stored a promise before any command said "done", but only for the present terms. Each revision now first folds those terms into the step's `expected`, an audience that only grows.
It is the running intersection over the earlier steps, since a step that waits behind a paused or limited one was promised to nobody whom that one leaves out. So a commit looks at one step, the first that the tenant lacks.
A tenant that has every step pays two comparisons.

The check is where a request's record is appended, under the lock that orders records and settings. So open, concurrent and resent transactions need nothing of their own, and a new writer reads the same state from the log.

## Who may say otherwise

- **`release --stay`** is a hold like the others, so it needs no new field. Its `until` is the number of steps that had reached the tenant. A stay without an end was rejected: one that was granted for a failed index would also have covered next month's change of units.
- **`pause --stay`** is the same for a fleet. A rollback of the application would otherwise need a write to each of two million cold tenants.
- **The admin token** repairs. A named token with the scope `sql` has the same grant inside the writer, but it is what a program that serves all tenants uses, so it is refused.

## What it costs

- A typing mistake stops writes if `add` found no open tenant to fail on. Otherwise [it doesn't](bugs/typo-stops-every-tenant.md).
- A pause after a finished rollout stops the writes of the cold tenants that wake.
- A migration that 0.3.0 paused has no `expected`. The tenants that are stuck or held before it refuse, and the others don't. Its plan looks just like that of `add --paused`, where a refusal would stop the whole fleet at the upgrade. So the changelog has a step for it.
- Reads of a tenant that is behind still give the old units.

## Wrong guesses

- That workers know of a promise. Storing one is no revision of the plan, so that thousands of open tenants aren't looked at again. A released tenant therefore keeps a flag until it has no step left, and a promise that a pause has overtaken does make a revision.
- That every hold should refuse. A tenant is held as `unclear` as soon as a step exists, even one that was added paused, or for a canary.

## An independent test

A tester (a model) found [that a typing mistake stopped every tenant](bugs/typo-stops-every-tenant.md), [more ways for a name to become text](bugs/lost-table-turns-name-into-text.md), and [two gaps in the guard of cascades](bugs/migration-cascades-unasked.md).

These held: a concurrent transaction that was open as its tenant stuck; keys that were resent from before and after that, through sleeps; a pause and a killed writer on a stuck tenant; the older scripts on migrations; and a dozen odd spellings of triggers and views.

It judged the changed tests:

- `verify` says `/stay` after 500 ms, so that writes still meet faults, and its checker demands more than before. But `amend` then always came under a pause, so a plain one no longer met random faults. Half of the failures now take the old course again.
- The tests in `e2e` that now repair with the admin token or say `--stay` keep every assertion, and two gained a refusal.
- The deleted tests of lenient migrations and of `quotes_names` tested what was removed on purpose. Their wrong names are all refused by the strict rule, which has its own tests.

Under load, one test got 504 for a write just after a stuck tenant's writer was killed, where it wanted 409. The 504 is right by E4. The new writer has found no receipt, but it records none for a refusal,
so an earlier attempt that is still on its way could commit after a `retry`. A receipt for the refusal would make it final, but then the key could never succeed, and each refused write would be a commit.
So the test now sends the key once more and demands the 409. `verify` likewise takes a 504 with that message for the refusal, and only at the same times.

A second tester (a model) read the rule for a migration that fails everywhere against silent workers, failovers and cold tenants that take it. In each the promise is stored and polled before a success is told.
The command, though, [could succeed behind a canary that had failed](bugs/add-succeeds-behind-a-failed-canary.md).
