# A writer in its callers' zone

**A cold tenant opens in its caller's zone, and a writer follows callers that stay in another, as far as the balance allows.**

## The problem

Some applications keep a user, or a tenant, in one zone for minutes. Its writer was wherever its name hashed to, so two thirds of such tenants crossed zones with each request.
A move is safe and short, so the risks are only flapping, and a zone that takes more than its share.

## Where the callers are

| Option | Verdict |
|---|---|
| Each proxy is given its zone, and names it in every request | It needs a flag that operators would forget, and a field in three protocols |
| **The writer reads what it is told already** | A proxy says when a standby is much nearer than the writer, so that it can confirm the lease there. A forwarded request names the worker that received it |

The second also names the target: that standby has the log, and usually [a copy](standby-copies.md). A worker that is alone in its zone doesn't count, since every cluster that was given no domains looks like that, and one URL would then draw all tenants.

## When to move

A share of requests in a window misleads for quiet tenants. One transaction is eight requests from one place, and three visits in a row come from the same other zone one time in fourteen.
So each survey in which a tenant had requests counts once, in a cumulative sum test of "85% come from there" against "a third do". That takes one number for each standby, needs a dozen visits, and breaks even at a share of 62%.

The balancer decides how many may move, since only it knows the shares. It lets locality take a worker half of the way to where it would give tenants back. It grants the moves one at a time, in turn, so that opposite flows make room for each other.

A wake can't wait for the balancer, and a storm of them would fill a zone within one of its rounds. But a worker stands by for a known share of the other zones' tenants, so its own two counts tell it whether its zone has room.

## Simulated

`placement/locality_test.go` runs these decisions on three zones, with rates by Zipf's law.

| Callers | Outcome |
|---|---|
| From any zone, for 20 minutes | Under 1% of 1,200 tenants move |
| Nine in ten stay in one zone | Within three minutes, 94% of the visits are local, after 1,172 moves of 1,800 tenants, and none for balance. After they all change zones, 93% |
| They change zones every 8 s | No move |
| Any share of them crowds into one zone | Moves end, and no worker stays beyond the balancer's tolerance |

## Measured

`bench compare --cores 8 --workers 6 --zones 1ms --tenants 600 --stay 5m mix@800` ran once with each build, after 50 s of warm-up. That was before read leases and loans.

| | Without | With |
|---|---|---|
| Bytes between zones, for a commit with its reads | 22,782 | 6,561 |
| A read's median, ms | 2.08 | 1.87 |
| A one-request commit's median and p99 | 3.5 and 20 | 3.5 and 15 |
| A transaction's | 15.4 and 36 | 14.6 and 36 |

With read leases and loans, one more pair of runs gave these. The cores' neighbours were busy, so trust only the ratios. A third pair ran beside a full test suite, and is left out: locality's run was twice as slow there, and the probe between zones had three times the p99.

| | Loans alone | With locality |
|---|---|---|
| Bytes between zones, for a commit with its reads | 20,096 | 5,826 |
| A read's median and p99, ms | 2.4 and 6.1 | 2.0 and 5.0 |
| A one-request commit's | 4.2 and 11.3 | 3.7 and 9.5 |
| A transaction's | 11.7 and 28 | 10.2 and 20 |
| CPU for a request, µs | 476 | 423 |

## Wrong guesses

- **That a near writer would halve a transaction by itself.** Before [read leases](lent-turn.md), locality cut the bytes between zones by 71%, and a transaction's median only from 15.4 to 14.6 ms. Each statement still crossed zones for its confirmation.

## What is left

A proxy or a worker that remembers a tenant's last writer wakes it there, wherever its caller now is. It then follows its callers as any open tenant does.
Two zones that wake one tenant in the same few milliseconds now race for its claim. The protocol settles that, and the simulation has such races.
