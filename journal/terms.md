# A worker that was given up must stop by itself

## The problem

An ordinary takeover fences the old members. `accept-loss` goes on without them, so a writer and a standby that were only cut off [went on acknowledging commits](bugs/accepted-loss-leaves-two-writers.md), which then vanished.
Telling them, through storage or through other workers, can't reach a pair that reaches nobody. Only their own clocks can stop them.

We wanted four things:

1. Once a loss is accepted, the old workers answer nothing.
2. An outage of storage alone, or of the coordinators alone, stops nobody.
3. A cluster can be rebuilt from its storage, when every worker and coordinator is gone.
4. Wiped coordinators undo nothing.

## The first three can't all be had

| Run | What happens | What must follow |
|---|---|---|
| A | Storage is down for a long time | The workers go on, with their coordinators |
| B | The workers and coordinators are destroyed. New ones start on the storage | The operator can accept the loss |
| C | The workers and coordinators are cut off from storage for a long time. New ones start on it | One of the two sites must not write |

The old site can't tell C from A, and the new one can't tell C from B. `go run ./model -trace -run endless-warrant` has the run. Safety wins, and the other two each give way by the same span:
an outage of storage is ridden out for an hour, and a rebuilt cluster waits until an hour after the old one last had storage. `--outlast-storage` sets it.

We chose an hour because a busy worker's log fills within a few anyway, and because building a new site takes about as long. Neither was measured.

## Options

| Option | |
|---|---|
| Storage alone renews, with a term of 15 minutes | The least code. But one number sets both how long an outage may last and how long every `accept-loss` waits, and a cut-off worker takes revoked tokens as long |
| A bar in storage, and a key in etcd | Coordinators throw etcd's data away at every start, and may form two clusters. A fresh one would renew a barred worker (`naive/A2-any-pledge`) |
| Tell a majority of the coordinators, by name | A replacement would speak for a coordinator that still runs beside the old workers (`naive/A3-by-name`) |
| Each coordinator remembers the barred starts | Numbers of starts repeat after storage is restored, so a healthy worker could be barred. It also needs a rule for restarts |
| **A bar makes each coordinator draw a new random pledge, as a restart does** | Chosen. A worker trusts only pledges that it heard before it last read storage. To forget is then the same as to bar, and a coordinator keeps nothing for any worker |

The order matters twice, and the model has a wrong case for each: the worker hears the pledge before it reads, and the command bars storage before it has pledges drawn.
The rules hold in 1.2 million states, and each of nine weakened forms lets the old worker answer.

A warrant's expiry is a date, so the operator's time for rebuilding counts towards the hour, and nothing need be remembered between two calls. That trusts the time that machines agree on, as the expiry of keys does.
The short term needs only that clocks run at nearly the same rate. Standbys keep it too, so one clock that stands still is harmless.

At first the coordinators could also begin a new term for a worker whose last had ended. If they answered before storage did, the worker would take a token that had been revoked meanwhile.
A new term now begins only once the worker has the latest cluster record.

## What it costs

| | |
|---|---|
| A check on the request's path | 58 ns, about four times in a request. `CLOCK_BOOTTIME` itself took 324 ns, since Go has no fast path for it. So it is read once a second, and in between the monotonic and the wall clock must both agree that the second hasn't passed |
| Renewals | None. Workers already read their enrolments every 2 s |
| Warrants | One change of a head for each worker in 5 minutes: 10 a second for 3,000 workers, by arithmetic |
| While storage is down | One call to each coordinator in about 8 s, answered from memory: 375 a second at each, for 3,000 workers. etcd gets nothing. Before, each worker asked eight others every second |
| `accept-loss` | 32 s, where it took 4.5 s |

The term is 30 s so that it outlasts a failover, a read that hangs for 5 s and a slow round of the coordinators several times over. A worker asks the coordinators once a quarter of it is gone.

## What it doesn't do

- With the operator's own etcd there are no coordinators to draw pledges. A key in it would come back with a restored snapshot. So the warrant alone renews the term there, and `accept-loss` waits for it.
- A coordinator that restarts during an outage of storage counts no more until storage is back. Two of three that do so stop the workers.
- A worker that is lost along with most coordinators' directories, as two machines of three would be, costs the hour too.

## Seen on the way

One of 5,000 seeds of the simulation, 4374, kept a tenant unserved for over 10 s after one worker was cut off from storage. It has 40 tenants on three workers with logs of 8 KiB, and the tenant changed hands again and again.
Nothing was lost. Release 0.3.0 does the same in that weather: 35 of 1,500 timings fail there, and 39 with these changes. Logs that are full are the likely cause, which we didn't confirm.
