# Fewer writes to S3

## The problem

Writes and listings were 90% of a large fleet's bill on S3: about 1,300 a second, estimated from the calls of a fleet that ran on
Paddock's own stores. The aim was 500.

`BenchmarkWritesToS3` now counts the requests that reach a real S3 server. It has that fleet's 40,000 active tenants and 100 wakes a
second, with a 200th of the tenants at 30 times the speed. Sessions last 400 s on average, drawn from an exponential distribution.

| A second | Heads | Files | Reminders | All writes | Reads | Runs |
|---|---|---|---|---|---|---|
| 87dad97 | 513 to 532 | 262 to 268 | 98 to 103 | 873 to 903 | 364 to 374 | 3 |
| One write to open, and reminders that stay | 421 | 265 | 2 | 688 | 372 | 1 |
| And a checkpoint every 10 minutes, not 3 | 234 to 251 | 127 to 137 | 1 to 2 | 362 to 389 | 229 to 246 | 3 |

So the first two changes save 100 each, and the interval 310. A wake and a sleep now cost three writes: the head with members, the
last file, and the cold head.

## Why 87dad97 shows 890 here, and not 1,300

- **137 listings.** We took them for a sweep at every open, and were wrong. The benchmarks keep 2 minutes of history, so most checkpoints
  expired some. With 7 days a tenant's files are listed at most once in 21 hours.
- **About 270 more for checkpoints and takeovers.** The fleet's tenants stayed active all through, where sessions that end save a
  checkpoint. It also had 36 hot tenants, a worker with 8,000 more tenants, and faults.

With the fleet's mix, 40,000 tenants at 10 minutes make 67 checkpoints a second and the hot ones 5. That is 144 writes, and with 300 for
waking and 28 for its 14 other takeovers a second, 472.

Neither count has the janitor, which starts after a week. A visit costs a claim, two publishes, a reminder and a listing. That is at most
130 a second, if every one of the 2 million tenants is active daily and cold when its history expires.

## One write to open (T7)

A claim keeps the old writer from publishing while its members are fenced. A cold tenant has neither. But the claim also made the
number one worker's alone, and the first head must name replicas that exist.

| Option | |
|---|---|
| The writer makes up the standbys' replica ids, publishes, and then attaches | A crash in between leaves a head whose standbys never had their replicas, which is what a lost disk looks like |
| Standbys hand out ids in advance | Another kind of state, which a restart must void |
| **Attach under the unclaimed number, and write nothing under it until the head has won** | Chosen. Loading the tenant still overlaps with the write |

The model shows what each part is for. An ordinary publish lets two rivals share a lease. A free number alone lets a janitor delete
a file in between. Running requests early lets the loser overwrite the winner's file, since files are named after the lease.

Our first standby took the first rival's attach and refused the second's. That is safe, but each rival could then keep the other from its standbys,
and the winner began without any. The simulation saw the status turn red with nothing failed, in 4 of 3,000 seeds. Each rival now gets its own replica,
and the winner's head frees the other (F2).

Paddock's own stores keep the claim, which is the first phase of Paxos there.

## Reminders that stay

An empty object under `due/` lists a cold tenant whose history will expire. An open tenant's head has no such time, so each sleep wrote the
object again, nearly always for the same time. The head's object now remembers which reminder exists.

The janitor removes a reminder that comes due while its tenant is open. A writer that trusted the clock to tell whether that had happened
could leave files behind for ever. So the janitor first clears the note in the head's object, with a conditional write.

## Left

Many tenants' last checkpoints could share a file, which would save up to 100 more. Fencing, sweeps and erasure would all have to
work inside that file, and the aim was met without it.
