# Tests that failed now and then

Full runs on an idle machine failed on [a masked control](../bugs/controls-masked-by-other-safeguards.md) and on [standbys that never met](../bugs/standbys-that-never-met.md).
Developers (models) then looped every suite: 2,149 runs of end-to-end tests, 3,265 of packages, and [the trials](trials-margins.md). Several failures were bugs of the product, and have their own files.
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

## Not explained

- On saturated cores, the `stampede` and `large` benchmarks got `OVERLOADED`, two end-to-end tests timed out once each, and the stores' tests ran out of time.
- One starved worker took 60 s to write its first line.
