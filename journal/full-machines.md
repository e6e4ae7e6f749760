# What 0.6.0 spends its CPU on, and what a full machine does without

## The problem

A request of [the application's mix](app-baseline.md) takes a quarter more CPU than in 0.5.0, and [on separate machines](gains-on-separate-machines.md) workers made 2.3 times the writes to their peers and twice the fsyncs. The goal was 0.5.0's CPU, above all near the peak, with no longer waits.

**The goal is missed.** Most of the excess is what buys the shorter waits. A full machine now does without its spare runners, which takes 1 to 6% off its CPU and about a fifth off its reads' p99.

## How we measured

[A scratch build](../results/switches.patch) changed its switches at random every 200 to 700 ms within one run of `bench app`, and filed CPU and waits under each. A difference in CPU then has a standard error of 2 to 5 µs. The p99s of one such run are rough.
The machines were virtual, with 32 cores (AMD EPYC) and real fsyncs. Some were starved by other guests. CPU is in µs a request, of workers and proxies, and waits are in ms.

## The account

Three workers on 8 cores, with zones 1 ms apart, at 1,700 commits a second. This build took 246 µs, and 0.5.0 about 205 in other runs.

| Switched, by itself | CPU | The price |
|---|---|---|
| No spare runners | −27 | A read's p50 goes from 2.0 to 2.2, and its p99 from 6.1 to 8.1 |
| No loans, but still their copies | −11 | A transaction's p50 goes from 8.9 to 14.6 |
| Rounds of 0.5 ms, which no commit cuts short | −3 | |
| No polling for a contended turn | −1. It had 10 in one profile, whose busiest tenant was overloaded | |
| At least 1 ms between fsyncs: a fifth fewer | −1 | A commit's p50 goes from 3.2 to 3.7 |
| A runner with nothing to do leaves the writes to one that works | +2 | |
| No yielding between stints | +9 | |

By profile, standbys took 3 µs to apply records, and 2 to build copies. Just after 3,000 tenants had woken on nine workers, building took 6 there and 6 in the stores.

**Spare runners cost most where they gain most.** With six workers on 22 cores at 6,000 commits a second, a request took 256 µs with them and 189 without. But a read's p50 was 1.35 against 2.67, and a transaction's p99 25 against 53.
Writes to peers differed by only 8%. No function stands out in the difference between two profiles: a third of it is sleeping and waking, and the rest is the same code running more slowly.

**The excess is smaller at the peak.** With one writer flat out and concurrent transactions, a request took 167 µs against 0.5.0's 151, in one run each. Of that, 5 was in the proxies, 3 in copies, and the rest in many small checks that are new.

## When to do without

| Signal | Result |
|---|---|
| How long help takes to come: over 0.2 ms | It needs no word from the kernel, and sees stolen time too. But a starved machine that is a quarter idle has wakes of 0.3 ms, and there spare runners still pay. Without them, CPU fell by 6 to 12%, and a read's p50 rose by 11 to 56%. Calls for help are also slower than bells, so the state stuck. The commit "Try timing the runners that come to help" has it |
| The allowed cores are under 5% idle | Seldom true even flat out, and no gain |
| **They are under 10% idle** | Chosen. A busy loop reads `/proc/stat` five times a second. It then keeps one runner, calls others after a wait of 1 ms, makes its rounds 0.5 ms at least, and doesn't poll |

Without and with that rule, within one run each:

| | The share of time that it applied | CPU | Requests a second | A read's p50 | Its p99 |
|---|---|---|---|---|---|
| Three workers on 8 cores, at 1,700 commits a second | 0 | 273; 274 | | 2.0; 2.0 | 4.1; 4.4 |
| At 2,100 | 10% | 275; 276 | | 3.6; 3.9 | 15; 16 |
| At 2,600, starved | 53% | 235; 228 | | 6.9; 6.9 | 43; 192 |
| Flat out | 48% | 212; 203 | 33,950; 34,600 | 3.7; 3.9 | 13; 10 |
| Flat out, with concurrent transactions | 97% | 188; 180 | 38,640; 40,270 | 8.4; 8.7 | 35; 21 |
| Six workers on 18 cores, at 6,000 | 29% | 225; 222 | | 3.1; 3.3 | 348; 194 |
| On 22, flat out, with concurrent transactions | 33% | 188; 175 | 104,770; 110,340 | 7.2; 10.9 | 159; 94 |

The two overloaded open loops had stalls that outlast a switch, so their p99s say little. About half of the gain is the proxies'. A worker that fills a machine of its own has no runner to spare anyway, so expect little there. We didn't try separate machines.

Whole runs in turn, of `bench app --tenants 1000 --large-mb 3 --cores 8 --zones 1ms --busiest 0 --warmup 7s --duration 8s mix`. Here the busiest tenant's write turn has a queue throughout, and copies are still being built.

| | 0.5.0 | Before | With the rule |
|---|---|---|---|
| Commits a second | 3,414; 3,366; 3,295 | 3,086; 3,038; 2,918 | 3,053; 3,142; 3,006 |
| CPU, of all servers | 162; 166; 171 | 207; 210; 218 | 205; 198; 206 |
| A read's p99 | 5.7; 5.9; 6.0 | 12.0; 12.2; 12.7 | 9.7; 9.7; 9.7 |
| A one-request commit's | 23; 23; 24 | 30; 32; 39 | 28; 28; 31 |

**So in that run 0.5.0 is still the better.** Most of its transactions are lent, which the run with concurrent ones lacked. In one profile of each build, on a busier host, workers took 116 µs and 171.
Borrowers' runs, with the records that they first apply, had 25 of those 55, and copies' upkeep 3. Forwarding and the peers' sockets had 8 more than in 0.5.0.

**We tried lending only contended tenants' turns, and left it out.** Flat out on 8 cores and on 6, with the copies still kept, it saved 5 and 4 µs, and made 0 and 1% more requests. A transaction's p50 rose from 24 to 28 ms and from 29 to 33, while a read's fell by a tenth.
The first request still passes the standby, so to save the rest its callers would have to learn that it is full. In those two runs the cores were 12 to 19% idle, so the rule above seldom applied.

## Wrong guesses

- That the extra writes and fsyncs were the excess. On one machine they are about 1% of the CPU. A real network makes each dearer.
- That several runners flush a socket several times in a round. Allowing each only once saved 2 to 9% of the writes to peers, and no CPU that we could see.
- That slow wakes mean that spare runners are useless. On a starved machine they also stand in for one whose core has been taken.
