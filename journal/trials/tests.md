# Trials of the tests themselves

These loop the suites, and judge changes to tests. Other such verdicts stand with the trial that gave them. Each section is of its day: it says what was tried then, what held and what was left out. What is still suspected is in [the leads](../leads).

## Tests that failed now and then

Full runs on an idle machine failed on [a masked control](../bugs/controls-masked-by-other-safeguards.md) and on [standbys that never met](../bugs/standbys-that-never-met.md).
Developers (models) then looped every suite: 2,149 runs of end-to-end tests, 3,265 of packages, and [the trials](#how-near-the-trials-come-to-their-bounds). Several failures were bugs of the product, and have their own files.
These were faults of the tests. An independent checker (a model) judged each change.

| Test | Why it failed | Change | Verdict |
|---|---|---|---|
| A migration names a worker that joined unseen | Workers now hear of a newcomer from their peers | It is cut off from those too, and a second test has a worker that only storage knows | As strict: both fail if workers come from the view |
| `TestShowMarksWhatIsOldOrHeld` | A standby claimed the tenant between two kills | The nodes are paused first, and die in another order | It avoids a 503 from `show` during a stuck takeover, which the manual now states. That is a narrower promise, and no fix |
| Tests that name standbys | A lease waits only 25 ms for its second | They wait for both | Sound |
| Storage alone rebuilds a cluster | Stores may tell new workers of the lost ones | Two variants | Weaker at first. A drain must now give one of three true errors |
| `TestARestartedWorkerServesNoOldSchema` | It met the 503 of a worker that hasn't reached storage | It retries that message alone | No weaker. It passes with both guards on enrolment removed, since a waking tenant also reads the plan. `TestAWorkerThatCannotEnrolTakesNoTokenAndRunsNoSQL` fails without either |
| Two tests of the audit log | They read one page, and the hour turned | They read all | Sound |
| `TestAnOldDiskBringsBackNothing` | A claim of its set-up was refused, with no rival, while a store caught up. Storage may do that | It claims the next number, as a worker does | Sound. With the restarted store's scan held back and a peer's fsync 100 ms late, the old test failed so 5 times of 5 and the new one never; the contract promises no claim success, and the refusal costs only a number. As strict: both fail with no fence on publishes or no deletion, though a broken merge fails either only in some runs |
| Tests of deletions in `worker/tenant` | A new tenant's lease began without its late second standby, and was replaced under the test's direct calls. Once, a deletion met a takeover, and its refusal came as `OUTCOME_UNKNOWN`. The first guess, that only the helper which deletes files was fenced, left 8 of 8 starved loops failing | The fixture waits for a lease with all its standbys, and so does that one test after its kill | |
| Property tests | Each run drew new cases, and 1% of runs met a bug | CI gives them a seed | No assertion changed, but CI finds no new cases |

The test of cursors with large rows is weaker on purpose: [some may now end with `OVERLOADED`](../bugs/cursors-pass-memory.md).

## How near the trials come to their bounds

A developer looped `trials` on 7 cores of a shared machine, and logged each fault's longest wait and repair. That found [rival updates](../bugs/rival-updates-undo-each-other.md),
[falling usage](../bugs/usage-falls-at-a-writers-next-lease.md) and [a learner's long wait](../bugs/learner-waits-for-a-dissolved-cluster.md). With those fixed:

| Side by side | Runs | Result |
|---|---|---|
| 8, of all the tests | 3 | All passed. No single request under one fault took 7.5 s, and no repair 15 s. Waits of about 5 s are common when a worker dies, as its open transactions would cause |
| 20, of the scripted tests | 4 | All passed. The longest answer took 7.5 s, beside a worker without storage |
| 10, of the tests with the most traffic | 4 | All failed on a bound on time. No promise of safety broke |

In the last row a create with no rival took over a second. The [guarantees](../../docs/internals/promises.md) don't hold on a machine so starved, but what gave way first is worth a look:

- **A name that is created, forked to and deleted at once.** Those calls got 504, and SQL for the name 503 in place of 404. A creation gives a rival's claim only 0.5 to 1 s to get its head, however slow storage is,
  where a takeover and an update give up to 3 s. So they probably undo each other. That was neither confirmed nor changed.
- **A fork at a time** took 9.8 to 10.2 s, and mostly succeeded. It needs a checkpoint, a replay and a creation, each with a wait of its own. Where the time went wasn't found.
- **A coordinator that is restarted twice within a second** sometimes takes 7 to 10 s to return, probably since etcd dropped its change of members.

## Changes to the trials and the models

By an independent tester (a model).

### Changed tests

The trial of roll-backs is stricter: it runs in CI, and excuses no tenant. So are the trial of overload, whose pattern doesn't match a figure marked `MISSED`, and the verifier's check of a move's 409.
The simulation announces workers at the same point as before. `TestSeedsThatOnceFailed` runs its seeds in both modes.
With no new directories, the model of stores takes the same steps as before.

## Earlier bugs' scripts, after the redesigns

An independent tester (a model) ran 187 scripts, each of which shows one earlier bug on real processes, after founding, transactions, migrations, imports, terms and upgrades had changed. No bug had come back.
The one that shows was [still open then](../bugs/unbounded-wait-standby-restarted.md). Nine that start nodes by hand needed `paddock init`.
One, which kills a store while slots are sealed, missed the seal in 2 runs of 32, and on 0.3.0 in 2 of 27. In its other runs the tenant was served within 3 s.
