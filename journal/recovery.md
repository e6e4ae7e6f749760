# A failure's backlog is no flood

**With 57 to 59% of the cores busy, a silent zone's longest request now takes 1.6 to 2.2 s, where it took 3.0 to 5.8. A whole transaction still takes up to 2.8 s.**

## The problem

When a zone fell silent under `paddock bench zone`, the failovers ended within 3 s, and the waits went on for 10 s or more. The counters showed why. Every rule for overload took the backlog for a flood:

- Workers shed the proxies' requests after 150 ms. The proxies narrowed their windows, paused between resends, and at last refused requests themselves.
- The gates served light tenants first. A busy tenant so waited for the whole busy period, and not for the length of the backlog.
- The limit on requests under way grew from 32 to about 280, since commits still took under 150 ms. Each statement of a transaction then took 100 ms, and the transaction held its write turn for a second.
  Up to 1,000 were open, where 5 are usual. They opened 1,300 connections, and statements were prepared five times as often.
- Repairs, which are twice as many as the failovers, ran at 160 a second on each worker even at their least.

## The choice

A worker that has just taken a partner for down knows that its queue will end. [The manual](../docs/internals/admission.md#after-a-failure) has what it does for the next 10 s.

| Option | Verdict |
|---|---|
| A gate for new transactions, sized by the warm connections | Rejected on paper. With statements at 100 ms, 64 places would pass 80 transactions a second, of 650. Keeping the queue at the gates bounds them without that: at most 123 were open |
| Never shedding early | [Tried before](busy-survivors.md#what-lost), and it let floods fill thin links. So a worker that was shedding before the failure goes on with it |
| A group fence | Not built. Takeovers are about a tenth of the survivors' CPU in those seconds |

## What each change gains

Each figure is one run of `paddock bench zone --cores 6 --tenants 3000 --large-mb 10 --warmup 16s --seconds 14`, at 1,200 to 1,550 commits a second. Two or three clusters ran side by side on a 32-core EPYC machine, with their data in memory, and so **no real fsync**.
Standbys were warm, and small statements already [needed no slots](month-end.md#small-statements). None of these runs had a refusal.

| | The longest request, s | The longest transaction, s | p99 from 10 s on, times the calm one |
|---|---|---|---|
| No recovery | 5.8, 3.0 | 6.7, 3.7 | 2.4, 1.7 |
| **The order, the limit and the repairs** | 2.2, 2.0 | 2.6, 2.8 | 4 to 8 |
| Without the order and the limit | 5.3 | 5.8 | 20 to 34 |
| Without the limit | 1.9 | 3.6 | 10 to 20 |
| Without putting off repairs | 2.5 | 3.4 | 2.3 to 3.1 |
| With a limit of 12, not 32 | 2.1 | 2.8 | 1.8 to 2.3 |
| With clients leaving a silent worker after 1 s, not 1.25, and all failovers started at once | 1.9 | 2.2 | 2.2 |
| And with transactions first on the loop | 1.6, 1.7 | 2.3, 1.9 | 1.5 to 1.9 |

We kept all of the last row but the failovers that start at once. Those would take most of a core from the other tenants when a worker with 8,000 quiet ones fails, and we didn't time them by themselves.

In one round the host held the cores back, and the calm load came to 65 to 68%, which leaves two zones no room at all. With no recovery, a request then waited 7.0 s, and 2,525 were refused. With one it was 4.2 s and 12, and with transactions first 2.3 s and none.
The zone's return delayed nobody by over 0.75 s, apart from that round.

The build that we kept then had one run on a real disk, beside other tests, at 56% and 1,009 commits a second. The longest request took 1.85 s, the longest transaction 2.3 s, and none was refused.
From 10 s on the p99s were 2.8 to 4.7 times the calm ones, and the zone's return delayed one transaction by 1.3 s. **So the goals for whole transactions, for that p99 and for the return are not yet met reliably.**

## The bottleneck

A second goes on noticing the silence. A busy tenant then has some 20 transactions queued for its write turn, and works them off at about 40 ms each, on cores that are full.
The p99 after 10 s is that of cores at 85%, while the repairs that were put off run and standbys build new copies. It varies more between runs than between builds.

## Wrong guesses

- That background work with a share of an eighth takes an eighth. A step that outlasted its gate's span stopped counting and never rested, and on full cores every step does. Building standbys' copies so filled a calm cluster's cores. The span now grows as the share falls.
- That waits for the cores' slots were the cause. They ended, and the longest wait stayed at 9 s.
