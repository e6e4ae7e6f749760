# A worker that alone lacks storage

## The problem

Heartbeats asked two things of a worker: that it hears its peers, and that its disk works. One that was cut off from
the stores, but not from other workers, passed both, and kept its tenants. Small commits need no storage, so most tests saw nothing.

The check on ten machines did. A change over 1 MiB is uploaded while it holds the write turn, so it waited 9 s, and
writes behind it failed through healthy workers: 38 of 335 in a cut of 32 s. Moves and forks waited for the cut to heal. An expired S3
key on one machine would do the same, for ever.

The hard part is that the worker can't tell this from storage being down for all, when it must keep its tenants: nobody could take them over.

## Options

| Option | Why not, or why |
|---|---|
| Upload outside the write turn | Later commits depend on the large one, so they wait anyway. It does nothing for cold pages, moves or forks |
| Relay storage calls through another worker | The tenants stay put, but every call gets a second path, with its own retries and upload pacing, that is almost never run |
| Drain, as an operator would | The state travels through the coordinators, which often share the stores' machines. Moves checkpoint first, and run 32 at a time, each waiting a second for a stuck turn |
| Say "unable" whenever storage is silent | With storage down for all, every worker accuses every other, and all start takeovers as it returns |
| **Ask other workers, and say "unable" only if storage answers them** | Chosen. The rest is the failover after a failed disk, which is paced, simulated, and needs no coordinator |

Only the last was built. The protocol gained one flag.

## The details that matter

- **The question is about a name**, that of a call that is slow. A worker may lack only one group of stores.
- **Others must be far quicker**: 400 ms each time, against 1.5 s with no answer here. With equal limits, storage that is slow for all would
  maroon workers at random, and their failovers would slow it further.
- **Evidence is a counter with a floor below zero.** After an outage for all, workers reconnect at different times, and the later ones get 3.5 s.
- **Calls under way fail at the verdict.** That frees the write turn, and a request to open a tenant goes on to its next home at once.
- **A tenure whose answers have waited a second stops.** It may have no standby to fence it, and its requests would wait out their 9 s.

## The result

`TestAWorkerThatAloneLacksStorageGivesUpItsTenants` cuts a writer off for 17 s, with a large write each second. No request fails, and the
longest write took 3.0 s: half a second until the call counts as slow, 1.5 s of evidence, and the second of silence after which a standby acts.

## What the first version missed

The checker then cut a worker off from the stores and from some other workers too, and 4 of 9 such cuts failed. The writer's standbys had
replaced it, but neither they nor storage could tell it so. It still answered the probes of the workers that heard it, so their requests waited
there for 9 s. As a standby, it also held requests for a turn to take over that would never come.

The first version stopped only tenures with no standby or no settled head. Listing the ways to be stuck was the mistake: it now looks at whether answers
leave. That needs a witness, and a worker may have lost those too. So SQL that has waited 2 s for a live worker also asks a standby who writes.

On separate machines, with four fifths of the other workers lost as well, the verdict came and went three times in 14 s: three witnesses drawn afresh
each round included a reachable one only half the time. The one that answered is now asked again, and those known to be out of reach are skipped.

It also missed [links that are too slow for uploads, and workers that each lack another group](bugs/marooning-has-gaps.md).
