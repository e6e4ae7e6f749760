# Restarting zones of a busy fleet

**A stopping worker now gives each tenant to the standby that clearly has more room, and spreads its moves over up to 15 s. In a roll by zones, the busiest worker writes about 1.7 shares of the tenants, where it was 2.2. On twelve machines that made two zones' stops far milder, but the third was worse, and the target is still missed.**

## The problem

Twelve virtual workers of 8 cores, in three zones, had 40,000 open tenants and 6,000 commits a second, of the 15,000 that they can carry. Their hosts took 1 to 46% of each one's time.
Each zone was restarted as soon as `node can-stop` allowed. The target is no error, and no wait of over a second. Even before the first stop, the longest waits were 3 to 4.5 s.

| Roll | Failed | Longest wait |
|---|---|---|
| From b2a2c1a7 to itself | 8,756 with `OVERLOADED`, and 79 with `STREAM_EXPIRED` | 10 s |
| From 0.5.0 to this release, with 0.5.0's proxies | 11% of requests | 22 s |

## The causes

**1. Heirs were chosen by a hash.** A tenant has a standby in each other zone, and went to either. After the first zone's stop, the other two have 1.5 shares a worker, and the balancer had moved back only about 2,000 of 13,000 tenants when the second had begun to stop.
Half of the second zone's tenants then went to the third, which so had up to 2.25 shares, beside a zone that was nearly empty. That is 1,125 commits a second on workers that carry 1,250 at best.
Nearly all the refusals of the first roll came 10 to 20 s into the second zone's stop, when the slowest writer was in the third zone.

**2. Moves ran flat out,** 32 at a time from each worker. The first zone's stop raised p99 from 0.1 s to 1.9 s, although 1.5 shares fit. Yet a stop must also wait until its standbys are replaced, which other workers do at leisure, in up to 20 s.

**3. A worker that returns alone stands by for everyone.** In the roll from 0.5.0, one worker had no tenants, and so was back 24 s before the rest of its zone. Every tenant lacked a standby there, and the bound on a lone worker's burden (`maxBurden`) starts at five workers a zone.
So it was probably offered half of the second zone's tenants. The logs don't have the counts. They do show that it was swamped, and that three workers of that zone still wrote 5,300 to 7,000 tenants each when their 25 s ended.
Two slow workers of the third zone had also handed their tenants to others.

We had guessed that a stop gives up while it is making progress. In the first roll, the three that ran out of time wrote no tenant by then, and only stood by for 144 to 357.

## The options

| Option | Verdict |
|---|---|
| **A drain asks its standbys for their loads each second, and takes the second heir if that clearly has more room** | Chosen. The question is the balancer's, so 0.5.0 answers it too. Between even workers the hash still decides, since the busiest tenants leave first and would all go one way. A full, slow or silent standby comes last |
| **Spread the moves over up to 15 s,** as [a slow worker](slow-machines.md) does over a minute | Chosen. They start 10 ms apart, or closer above 1,500 tenants. With no heir left there is no wait. Like the old width, it doesn't follow the heir's queue |
| `can-stop` waits until the fleet is even | Not built. It alone would help the roll from 0.5.0. But hot and pinned tenants can keep a fleet uneven for good, and a roll that never goes on is worse. It would need to know who inherits what, and what each can carry |
| A full heir refuses offers | Not built. After two refusals a drain puts the tenant to sleep, and waking costs more than the move |
| A worker says that it is crowded at twice its share of standbys | Not built. It would end cause 3, and 0.5.0 heeds that word. But tenants would go without a third copy for longer, which needs the simulation first |

The manual therefore advises to start a zone's workers together, and to wait for an even fleet before stopping a zone of 0.5.0. [One roll that followed that advice](release-at-size.md#an-upgrade-as-the-manual-advises) failed 0.06% of its requests.

## Measured

The same twelve workers were rolled again with both changes. Each is one run, and the hosts starved different machines in each.

| Failed requests, and the longest wait | First zone | Second | Third |
|---|---|---|---|
| Before | 47, 6.7 s | 8,787, 10.4 s | 0, 4.9 s |
| Both changes | 2, 3.2 s | 23, 3.8 s | 42,403, 16.7 s |

The third zone met cause 3, with two starved machines. One had been found slow, and so had no tenants. It stopped in 22 ms, forgot that verdict, and was back 15 s before the rest of its zone. So it was probably that zone's standby for most tenants.
Being empty, it was then preferred, and got the busiest ones. It was found slow again only 36 s later. The other was found slow just as the third zone stopped, and began to hand its own tenants over. Some tenants so had no sound heir,
and two workers still wrote 2,613 and 3,022 when their time ended. The hash would have offered the first machine half of those tenants too, but we can't say that the new choice didn't make it worse.

On one machine, six workers had a core each, in three zones, with 6,000 tenants and 1,100 commits a second from `paddock bench fleet app --busiest 0.01`. The load lasted for about the first two zones' stops. A share is 1,000 tenants.

| In each run | Most tenants on a worker | p99 of commits and transactions, s | Longest wait, s | Failed | Core-seconds stolen |
|---|---|---|---|---|---|
| Before | 2,142, 2,102, 2,174, 2,148 | 4.7, 1.3, 2.5, 1.4 | 7.4, 2.4, 4.6, 3.1 | 10, 0, 0, 0 | 21, 7, 5, 9 |
| Only the choice of heirs | 1,696, 1,715, 1,649 | 0.8, 1.5, 4.4 | 2.3, 5.0, 9.3 | 0, 1, 1 | 6, 5, 15 |
| **Both changes** | 1,662, 1,674, 1,624 | 0.7, 1.1, 0.3 | 2.4, 3.8, 1.0 | 0, 0, 0 | 11, 16, 13 |

The last row ran later, on new data, with only the fourth run of the first row between its runs. The first run of the second row was 8 s shorter. Once the load had ended, a stop took 15 s, where it had taken 3 to 4.

We had expected the choice of heirs to be enough. It evened the counts and not the waits, since half as many workers then took the moves at full speed. That led to the spreading, which wasn't measured alone.

## What is left

- Cause 3 comes first, since it spoiled two of the three rolls. A restart also shouldn't clear the verdict that a machine is slow.
- A `can-stop` that knows about room, and says no while a worker is slow.
- In the first roll, one stopping worker's own SQL took 1 to 4 s, for 6 s. The checkpoints before its moves may have filled it. We didn't trace that.
