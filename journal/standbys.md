# One standby or two

## The problem

A commit needs two disks. With one standby, that is the writer's and the standby's. With two, it is any two of
three, and costs one more message, one more acknowledgement and one more disk write. Both are built: the worker
flag `--standbys` chooses, and a cluster with only two failure domains has one whatever the flag says.

## Measured

`paddock bench stampede --fault pause` pauses a worker, and times the tenants of the *other* workers, for which it is a
standby. Idle 32-core machine, commit 48434d6, three runs each.

| | One standby, 2,000 tenants fail over | Two standbys, 8,000 tenants fail over |
|---|---|---|
| Others' p99 before the pause | 3.1 to 3.6 ms | 3.3 to 4.2 ms |
| Others' p99 during it | 803 to 827 ms | 83 to 139 ms |

With one standby, a third of the others stop until the pause is noticed, a second later, and the standby is replaced.
With two they never wait for it; what is left in that column is the stampede's CPU.

## The choice

Two. The first figure that matters here is p99, and in a fleet of 300 some worker is always having a bad second.

## What the second one costs, and the spare

On separate machines a worker has about 200 commits a second, so nothing batches, and the second standby cost two
packets and an fsync for each commit. Yet nothing waits for it while the first is prompt. So it is now a *spare*: its
records ride in packets that go to that worker anyway, its fsync waits for another tenant's, and so does its
acknowledgement. With 8 buddies instead of 16, such company comes twice as often, and there are fewer heartbeats.

30 workers on ten machines of 3 cores, 6,000 commits and 500 reads a second through a random worker, at 34645e6.
Three rounds of 15 s, in turn. The first row is that commit with `spare` returning false, and 16 buddies.

| | CPU µs a commit | p50, ms | p99, ms | A worker's writes to peers, a second | Its fsyncs |
|---|---|---|---|---|---|
| Two, both hurried | 1,437, 1,439, 1,499 | 6.0, 5.6, 6.1 | 28.7, 18.4, 13.8 | 1,350 | 530 |
| **Two, one a spare** | 1,248, 1,314, 1,303 | 5.6, 5.8, 5.6 | 14.2, 12.8, 11.4 | 915 | 385 |
| One | 1,196, 1,296, 1,259 | 5.4, 5.8, 5.7 | 14.0, 12.0, 10.9 | 900 | 380 |

The second standby now costs about 3% of the CPU, where it cost 17%. The price is that the first commits to meet a paused
first standby wait 25 to 50 ms, until the spare is roused. A finer timer would wake the worker for nearly every commit.

We expected p99 to get worse, since a commit no longer takes the quicker of two standbys. It got better, because the
machines had less to do. Rejected on paper: distrusting a late standby for some seconds. On a jittery network every
standby would always be distrusted, and messages would double just when the network is fullest.
