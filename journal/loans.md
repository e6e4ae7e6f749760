# Loans

[The plan](lent-turn.md) lends a transaction's write turn to the standby in the caller's zone. This entry is about building that, and what it gained. The rules are [N1 to N4](../docs/internals/protocol.md#loans).
**It more than doubles what one tenant can commit, but misses all three goals.**

## What the borrower sends back

| Option | Why not, or why |
|---|---|
| Its change to the pages, as planned | It saves the writer a second run. But DDL, a large change or an error must move to the writer anyway, which needs a transcript. The borrower would also need the stream, its timeouts, usage and cancellation, and a second way into the log |
| **Only a transcript** | The writer runs the first request, keeps the stream, and runs the rest again in 0.3 ms. The `COMMIT` is an ordinary one. Whatever waits for a transaction waits for a loan, so drains, feeds, limits and receipts didn't change |

The price is that two runs must give the same answers. Times and a seed travel with the loan. So do plans: a tenant remembers the plan that the first arguments of a class got, so two workers may return rows in different orders.
If the answers differ anyway, the transaction is lost, and never committed. The plan's `Renew` went too. A loan is recalled after 100 ms, since a slower transaction gains little from a near worker.

## What it gains

These are single runs of 4 to 8 s, through proxies, with zones 1 ms apart and the servers on 8 cores. Trust only the large differences.

```sh
paddock bench app --cores 8 --zones 1ms --large-mb 10 --tenants 1000 mix@300 mix@2000
paddock bench app --cores 8 --zones 1ms --large-mb 10 --tenants 1 --clients 16 orm mix@500   # and with --numbered
```

| | Release 0.5.0 | Loans | `--local` | `--concurrent` | PostgreSQL 18 | Goal |
|---|---|---|---|---|---|---|
| A transaction's p50 and p99 in ms, at 300 commits a second | 20 and 30 | 12 and 24 | 9.6 and 16 | 16 and 24 | 12 and 19 | |
| At 2,000 | 43 and 2,200 | 14 and 39 | 12 and 28 | | 13 and 25 | Half of PostgreSQL's |
| A one-request commit's p99, at 2,000 | 45 | 17 | 12 | | 11 | Below PostgreSQL's |
| One tenant's transactions a second | 76 | 197 | 207 | 594 | 1,506 | |
| The same, each with a gapless number | 80 | 166 | | 74 | 120 | |
| Of 250 a second, beside 250 postings and their reads | 65 | 127 | 117 | All, at a p99 of 70 ms | All, at 18 ms | All, at 25 ms |

- At 300 a second, only half of the callers in other zones had a loan yet. In the next load, at 1,000, all had, and a transaction took 10 and 19 ms.
- One tenant takes 100 transactions and 100 postings a second at a p99 of 14 ms, and 150 of each at 47 ms.
- 2,000 a second nearly fills the cores. When the host took CPU away, a second run fell seconds behind, and hardly anything was lent. On 16 cores, on that same host, the three waits were 11, 30 and 12 ms.
- The host was also short of CPU during the runs with `--concurrent`, so those figures are too low, and the one at 2,000 is left out.

So loans give callers in any zone about what locality gives those in one. Both stay, since locality also serves reads and runs nothing twice. Concurrent transactions stay too: only they carry a hotter tenant, but they need retries.
With gapless numbers, every transaction wants one row, so they gain nothing, and the turn beats PostgreSQL's row lock. No rule became needless, since a caller with no clock, or a standby with no copy, is served as before.

## Where a turn goes

These are medians from a trace of one tenant at its peak, on a machine that made 169 transactions a second.

| | ms |
|---|---|
| The writer runs the first request | 0.15 |
| The previous commit reaches two disks (C4), and the loan reaches the borrower | 1.35 |
| Seven trips from the application through its proxy, with their SQL | 3.25 |
| The return's trip | 0.75 |
| The transcript and the commit | 0.6 |

The goal needs about 3 ms in all, which the trips within the zone take by themselves. A turn in the writer's own zone took 5.7 ms against this 6.1. So none of these was built:

| Option | Could save at most | Why |
|---|---|---|
| Keep the turn in a zone for its waiting transactions, or send the next loan ahead | 0.4 ms | The next transaction shows the last one's commit, which still needs a trip and an fsync. That is the writer's own zone's case |
| Send each step to the writer as it is answered | 0.35 ms | It needs a packet for each statement, and a rule for partial transcripts |
| Apply the previous commit to the copy before the loan arrives | 0.2 ms | |
| Give a commit and the postings that follow it one fsync | About 0.5 ms, by estimate | It delays that commit |
| Let a waiting transaction read before it has the turn | Up to three trips | If its rows then change, it must be run again |

## A swamped tenant

A tenant that was offered too much kept everyone waiting for 9 s, and then refused the excess.

| Option | Why not, or why |
|---|---|
| A short limit on the wait, or on a queue that keeps growing | A script that sends a thousand transactions at once would get errors, where all succeed today. So would a failover's backlog |
| Refuse only those who would time out | The refusals are quick, but the rest still wait 9 s |
| **Begin with the first who would time out, and then keep the queue short** | Nobody is refused sooner than before. Offered 250 transactions and 250 postings a second, a tenant served all the postings and 123 transactions, whose p99 was 0.75 s |

It takes a while to begin: about 14 s at 5/3 of the peak, and then 9 s for the old queue to drain. Meanwhile the tenant is slower, at about 90 a second, since a loan that has queued for over 4.8 s has no read lease left (H1).

## Wrong guesses

- **That the prototype's 302 transactions a second would hold.** Here a trip within the zone takes 0.42 ms, through the proxy and with four wakes of idle cores. Even with every caller in the writer's zone, a tenant takes only 207.
- **That a request may be lent only if no loan stands when it arrives.** On a busy tenant one nearly always does. Two fifths of the offers were turned down, and only the benchmark's count of borrowed requests showed it.
