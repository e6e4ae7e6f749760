# Two signals that operators act on

The error that commits may be missing, which has since become [a wait](lost-directories.md), and the word `redundant`. Both were wrong in both directions, and the simulation
now holds both to what is so.

## "Commits may be missing"

A takeover raises it when two members have no trace of their replicas. Three dense runs on ten machines raised it after a power
loss on slow disks, with only one disk emptied. The guess was a replica that a head named before it was on disk.

The simulation got that fault, and recorded what each crash threw away. In 3,000 seeds there were 291 false alarms. In every
one, a sound disk had lost the replica's first entry before its fsync, and 45 needed no lost disk at all. No commit was lost
in any: a replica that isn't on disk has acknowledged nothing.

| Option | |
|---|---|
| Name a replica in a head only once it is on disk | Exact, and a few lines. But it adds an fsync to every cold open, failover and move, and a slow standby would be left out. Not built |
| Give each disk an identity, and put it in replica ids | No wait. But a disk restored from last week's copy keeps its identity, so a real loss would pass in silence |
| **Draw ids from series, each on disk before it is used** | Chosen. A disk that ended with the id's series may have missed the replica, and any other has lost it. It costs an entry and an fsync at each start, and every 10 s |

A disk set back by less than a series is the same, byte for byte, as one that lost power. So is one that has the replica but not its
last records. Nothing on that disk could raise the alarm.

One seed in 6,000 then showed the opposite fault. The alarm waited until the new head was settled, since a slow takeover also finds no
replicas once a later lease has freed them. A worker lost power between sending that head and hearing back. The next takeover found three
sound replicas, and the loss was never reported. A takeover now asks storage whether it is still the latest, and warns before it goes on.

## "Redundant"

It counted every fenced replica as a repair, so each move made it flicker. It also said yes too early: during a failover whose
head wasn't settled yet, and after a worker had come back empty but before its peers had heard of it.

| Option | |
|---|---|
| Ask twice, and say no only if both agree | Hides the flicker, and makes the early yes more likely |
| Read every head | Exact, but a scan of all tenants for each poll |
| **Judge each replica by whether its lease's members are intact** | Chosen. That is what T2 needs, and it holds all through a move. `Attach` and its answer carry each side's start, and the status compares those with the workers that answer it |

A replica that stays fenced for 2 s counts again, since its tenant then has no writer. A lease that began without its second standby,
which was only late, doesn't count: one intact standby is enough for any one failure.

Four workers on 4 shared cores, with 12 clients that wrote to, moved and put to sleep 60 tenants, about 110 moves a second, for 30 s:

| | Polls | Not redundant |
|---|---|---|
| Before | 1,098 | 229 |
| After | 1,099 | 0 |

The first 55,000 seeds of the simulation then passed, but 89994 and 90721 didn't. A writer that took a late standby back had its new claim overtake its
own publish or read, and saw a higher number. That counted as a rival, and so as a repair, until the new lease was settled. If the writer then
wins the very next number, there was no rival.

One case was left: no running member of a lease had written its replica down before a power cut. [A scan of the heads](bugs/redundant-after-power-loss.md) now closes it.

## "Redundant" is not "go ahead"

The status counted workers' failure domains and nobody else's, so three stores on one machine were redundant. It now asks, for each group
of stores and for the coordinators, whether losing the fullest domain leaves a majority. A lone coordinator is let pass: its loss blocks no tenant.

`status --wait` waited for `redundant`, which rightly comes back while a worker is down. So a rolling upgrade went on past a worker that never
started, and on to the next, until too few were left. Making a dead worker a risk was rejected: a fleet of 300 always has one, and the word
would mean nothing. `--wait` now waits for no problems at all, and a worker that is handing over before it stops has become one. That needs no new
field, so a new command line can gate the upgrade of old workers.
