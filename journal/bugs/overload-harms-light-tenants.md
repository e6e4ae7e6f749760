# Overload harms light tenants

Status: fixed
Area: overload
Severity: outage

Developers (models) measured it with `paddock bench overload`: up to 5% of light tenants' requests were refused while others overloaded their worker, and more on saturated links.
At the limit of connections idle ones are closed, and 2,175 requests got no answer. [The entry on overload](../overload.md) has what was tried.

## Fixed

| Cause | Fix | Test |
|---|---|---|
| A worker shed a light tenant's request after 150 ms like any other, to warn its client | It may wait for 5 s, unless over 256 such are waiting | `TestALightTenantIsNotShedToWarnItsClient` |
| In the Go client and the proxy, it waited behind a window that heavy tenants had closed to one place, or fell off a line that was shortened | Light tenants have 16 places while heavy ones wait, and stay in the line | `TestLightTenantsPassAGateThatHeavyOnesHaveClosed` |
| It shared a heavy tenant's counter | A tenant has two counters, and the lower speaks | |

At first a request counted as light by what its tenant had sent before it. A flood's first requests then filled the worker's queue for 5 s.

With links of 1 Mbit/s at ten times their capacity, none of about 100 was refused in each of ten runs. With two cores full, 0 of 500 were, against 22 before, in one run each.

## It was the flood's start, and not the failure

With a worker killed half-way through, 10 to 25 of 700 were still refused, and we blamed the failure. A trace of each refusal showed that nearly all came before the kill, in the flood's first five seconds.

| Cause | Fix | Refused, of 700 |
|---|---|---|
| | Before | 14, 16, 18 |
| Each tenant's first 16 requests passed each worker uncounted, and their forwards filled the links for seconds. A flood's first requests kept the good class that they had come with. Each of a client's gates had its own tallies | One passes. A request is classed again when its turn comes. The gates share their tallies | 9, 13 |
| Those first requests counted towards the 256 | Only those whose tenants are still light count | 45, 57 |
| A refusal gave back more than was left of its charge, so thousands of refusals made the heavy tenants light | It gives back what is left | 0, 0, 0 |

Those runs are `paddock bench overload --tenants 250 --duration 14s --mbit 4 --peak 1400 --kill --times 10`, with the Go client. `TestAFloodDoesNotPassForLightTenants` shows the classes and the charge.

## Stock clients with no proxy

With `--via any`, 8,192 connections make the flood. Each waits for its answer, so a heavy tenant has only six to ten requests at each worker, and in the first seconds a light one collects two or three. The worker can hardly tell them apart then.

| Each with those above it | Refused, of 700 |
|---|---|
| Before | 44 |
| Only the lightest are spared when over 256 wait | 16 to 23, and later 34 |
| A tenant's waiting requests count in full, and don't fade (commit 5dadddff) | 28, 23, 31 |
| Light tenants' stock clients may wait for 7.5 s, and 1,024 of them are spared (commit d7c1a3e1, with the next row) | 0, 2, 0, 0, 7, 0 |
| Late probes on congested links don't make requests rank as a failover's | 1, 0, 0, 0, 0, 0, 1. With six runs at once on a starved machine, 0 to 21 |
| Without the counting in full, under which a light tenant that had fallen behind stayed behind | 0, 0, 0, 1 |

**Of the last four, only the rule on late probes stayed.** They were measured while a cold tenant's further requests took the wider gate. That [filled thinner links](requests-queue-without-ranks.md), and without it 7 to 26 were refused.
And after a wait of 7.5 s, so little time was left that at 1 Mbit/s some requests ended in doubt: 5 and 366, in two runs of six. That is worse than a refusal.

Through the proxy none was refused: once on these links, and in five runs [with the cores full](../storms.md#ten-times-the-peak-with-the-cores-full).

## Why no fair order can mend the rest

Another developer (a model) traced each refusal in that case. With no proxy, whole requests and answers cross the capped links too. The cluster then carries only about 450 commits a second, and 340 after the kill, where the Go client gets 1,400.
Among 300 tenants, an equal share is 1.5 a second, and then 1.1. The "light" tenants ask for one a second, at random times, so they are hardly light.

A model of a perfect gate, which gives each waiting tenant one turn in each round and refuses after 5 s, shows what that means. Each column is 100 runs of the case's traffic.

| Commits a second that the links carry | 450, and then 340 | 500 | 600 | 700 | 1,400 |
|---|---|---|---|---|---|
| Light requests refused, of 700: the median | 33 | 7 | 1 | 0 | 0 |
| The least and the most | 19, 59 | 0, 17 | 0, 7 | 0, 3 | 0, 0 |

The real gate refused 7 and 14 in two runs, since it favours light tenants beyond an equal share. In the first run, all came 5 s into the flood. By then a worker had about ten requests of each heavy tenant, and up to five of a light one.
So what is missing is room on the links, and the proxy makes that by going straight to the writer.

## What ended most of it

A further developer (a model) made that room, and then logged each refusal that was left. Each row adds to the one above, and all ran the case's load on a crowded machine.

| | Goodput, % of the Go client's | Refused, of 700 |
|---|---|---|
| Before | 33, 36 | 19, 5 |
| While commits wait too long, a forwarded request and its answer are compressed | 50, 54 | 3, 5 |
| With a dictionary of Hrana's phrases. The machine was more crowded | 46 to 55 | 0, 1, 3, 4 |
| A light tenant's stock client is never refused for a standing queue, and moves ahead as its tally fades | 54 to 67 | None in 14 runs; 4 and 8 in two |

Nearly all the third row's refusals came 5 s into the flood, when the gate began to refuse whatever had waited a second. Hundreds of the heavy tenants' requests passed for light then, so the gate grew stricter, and refused the light ones too.
That strictness is only of use where a refusal makes room, or warns a client. The run with 4 was traced to one tenant that had a heavy one's tally at one worker, most likely from sharing both its counters. A tenant now has three.
The run with 8 wasn't traced. Compressing and expanding a body of 1.3 kB takes 11 µs, and needs level 4.

**Tests.** `TestAnOverloadedWorkerPacksWhatItForwardsOnceAllCanReadThat`, `TestAStandingQueueRefusesNoLightTenantBeforeItsTime` and `TestALightTenantThatHasWaitedIsNotPassedForEver`.
The load was `paddock bench overload --tenants 250 --via any --duration 14s --mbit 4 --peak 1400 --kill --times 10`.

Idle connections are still closed at a worker's limit, which is [a limit of its own](idle-connections-close-at-the-limit.md).
Reports that got 503 in an overload of the cores were [another bug](balancer-fails-reports.md).

An independent reviewer (a model) found that the case rightly went from `--via writer` to `--via any`, which is what stays open, with the same load and target. The part that was fixed has its unit test, but no trial judges its figure.

## Ageing, built and taken out

Another developer (a model) moved a light tenant's request to the front of its gate once it had waited 3 s. In the case, 28 and 32 were then refused, against 11 and 14 in the runs between.
Most likely the flood's first requests, which still count as light, took those places too. The promise at stake is that the tenants which use least go first. The bounds on time leave out an overload.

## On starved machines

An independent reviewer (a model) ran the case after those fixes. On four cores of its own, nothing was refused in nine runs of nine. On four that other programs kept busy, four runs of twelve had 10, 35, 76 and 122 failed requests.

A further developer (a model) logged the class and the tally of each light request that waited long. They had tallies of 4 to 12, and stood for seconds behind heavy tenants' requests in the same classes.
A request was classed as it came, and again only if its tenant had gone from light to heavy. But stock clients that each wait for an answer come no faster than they are served. So a heavy tenant's tally stayed
just under that line, and its first requests kept their good classes. **Every request is now classed again when it reaches the front.**

We compared the remedies on the real queue, under a model of that flood. Each cell is the light requests that were refused in 100 runs, of about 23,000.

| Requests a second that one gate serves: at first, and once it refuses | 280, 70 | 200, 50 | 150, 35 | 100, 35 |
|---|---|---|---|---|
| Before | 0 | 11 | 37 | 250 |
| Waiting requests add to the tally | 0 | 6 | 20 | 259 |
| A request that moves ahead keeps its seniority | 1 | 3 | 46 | 246 |
| Tallies fade at a quarter of the pace | 1 | 6 | 8 | 33 |
| **Classed again at the front** | 0 | 0 | 4 | 11 |

Each build then ran the case 27 times, in turn, on four cores that twelve busy loops shared. Neither refused a light request there. Their p99 fell from 2.4 s (1.5 to 3.8) to 1.6 s (1.2 to 2.4).

**What no gate can mend.** On a machine with six runnable threads for each core, the new build refused none in the six runs whose goodput was 33% of 1,400 or more. In ten with 9 to 23%, it refused 1 to 366.
An equal share is then about what a "light" tenant asks for, and the perfect gate above refuses it too. Its new connections also waited for seconds behind the flood's, before any gate had seen them.

**Test.** `TestLightTenantsOutlastAFloodOfStockClients`.
