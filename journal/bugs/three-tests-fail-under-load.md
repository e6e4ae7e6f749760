# Three tests failed on a busy machine

Status: fixed
Area: tests
Severity: minor

Developers (models) saw each fail now and then in full runs. The first failed the README's test command on a fresh clone of 0.2.0.
They were hunted with 8 to 40 copies of a test's binary on two or three cores.

## `TestCallsThatNeedACheckpointGiveUpOnSilentStorage`

A restore and a move succeeded while storage hung. The test wrote 150 kB, then made storage hang, and counted on that write being unsaved.
But a commit that finds no standby attached asks for a checkpoint, and on a busy machine the tenant's first one does. If that checkpoint ran
between the write and the hang, neither call needed another. The program was right.

The test now waits for both standbys, and makes storage hang before the write. Its checks are the same. It passed 400 runs of 400 with 16 copies on two cores.

## `TestATenantThatNobodyCanTakeOverSeldomTroublesItsHomes`

The worker asked itself 8 or 9 times, where 3 were allowed (3 runs in 360). The test had real sockets, and needed its standby to answer throughout.
The counts fit a starved standby that was out of reach for a while, and then a request rightly searches in every round.

The rule is a decision of package `routing`, which has no clock, so the test moved there and runs on made-up time. It is stricter: exactly two searches
in a second and a half, with the standby asked throughout. `TestARequestPausesBetweenItsRounds` checks on real sockets that the router keeps the pauses.

## `TestContractOnThreeGroups`

This one was **not reproduced**: about 320 runs passed, under up to 13 copies a core, beside the package's other tests, and with random delays of calls and messages.
No log of its failures was kept. It had failed in `AddGroup` before, so that was read for whatever a busy machine could trip:

- `AddGroup` gave up on a new store at the first moment that it was out of reach, which a store also is after 1.25 s of silence. It now keeps trying for 5 s.
  `TestAGroupCanBeAddedThroughABriefOutage` fails without that. The cost: a store that really isn't running is reported after 5 s, and not at once.
- Its read of the map was the client's only call with no retry. It now has one. No test fails without that.
- The tests' rig waited for the first group alone, so the others' opening of their directories counted against `AddGroup`'s 9 s. It now waits for all.

If it fails again, keep the output. The next suspects are in the contract: it expects a deleted file to be unreadable at once, and a refused upload to leave
nothing, and a store that lags could break either.

## Left

With 36 processes a core, in-process workers take each other for down, and any test of package `tenant` can lose its writer during its set-up.
With many copies of package `store` on two cores, uploads time out. Neither was seen at the load of a full run.
