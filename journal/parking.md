# Parking a tenant's requests behind one search

## The problem

Two of six workers stood still for 0.7 s in every 0.71. Nobody could take over the tenants that had both as members, and each of their requests looked for a writer by itself, in up to 43 attempts.
Forwards rose from 80 to 14,000 a second, and the healthy workers' cores from 43% to 88% busy, so that their own tenants queued too. An independent tester (a model) measured that.

Three mechanisms paced such requests, and none bounded their sum: each request's pauses between rounds, a line at the worker for those that waited at a silent writer, and a line at the client for those that left one.

## Options

| Option | Verdict |
|---|---|
| Longer pauses for each request | The tester built it, and it gained nothing. The cost still grows with the requests |
| One request leads, and the others wait until it ends | Rejected on paper. The leader may reach the writer and then wait for a write turn that a parked request holds, or be a report |
| An empty pipeline searches, and all real requests wait | Rejected on paper. Most tenants have one or two requests waiting, so a zone's failover would cost half as many requests again |
| The worker that is asked delays its useless refusals | Not built. It would bound the receiver whatever the number of senders, but also delay the rounds that need the next standby |
| **The requests take turns, and a slow turn is overtaken after 250 ms** | Chosen. There is no leader to lose, and it replaces all three mechanisms |

Parking alone leaves ten rounds a second for each stuck tenant, and a failed worker has thousands. So a process's searches also share a budget of 200 turns a second. By itself that would take 40 s to release 8,000 tenants, so
each success earns four turns. The rate then multiplies with each round trip once a quarter of the searches can succeed.

The budget is the sender's. If hundreds of workers search for the tenants of one, its eight buddies can still get more than their share. Behind proxies that doesn't arise, since those send a failed writer's requests to its standbys.

## What it gains

In the simulation, two of a tenant's three members stand still while 200 requests a second come, half of them for that tenant. Routers made about 3,500 attempts a second before, and make about 145 now.
On six real workers at a light load, with two stalling, the healthy ones' forwards fell by about half, in one run each on a crowded machine. The stuck tenants' own waits stayed the same, as they must.

## Wrong guesses

- That a proxy could park every request whose writer it can't reach. One that reaches only a load balancer would then park all, for ever. Only a request that has really failed opens a search.
- That the searches with the fewest misses should always go first. A busy tenant's search never ends while requests keep coming, so it could starve after its trouble was over.
- That a search could keep the time of its last thorough round by itself. With one request, it ends and begins again between two turns.
