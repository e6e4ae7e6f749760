# An old copy of storage that is swapped in quickly is served for some seconds

Status: fixed
Area: storage
Severity: loss

The developer (a model) who fixed [the same after a longer outage](old-copy-served-after-outage.md), and [for a later group](old-later-group-is-served.md), noted what was left.
A worker's look at storage waits 5 s, so an outage of under about 7 s may pass unnoticed. An idle worker then serves the copy until it asks one that has a later mark.
In a fleet of over nine, those who are asked are a sample. In a later group, writes in that time can pass a landmark, and end the alarm.

## Cause

The checks waited for an outage to be noticed, and went by whichever workers were asked. A swap needs no outage at all, and most workers' marks are older than the copy.

## The fix

A copy that lacks any mark lacks the newest. So workers spread that one for each group, with its age by monotonic clocks. Each tells the first worker by name when it has raised its own, and asks that one every second.
While that worker is silent, the newest travels with the looks.

A claim, a publish, a listing, and a read that finds no tenant now return only once storage has shown that landmark, to a read that began after them (`internal/cluster/newest.go`).
So no tenant opens on such a copy, and no log is trimmed for a checkpoint in it. In a later group a publish is checked beforehand too, since it could overwrite the landmark. [It now is in every group](accepted-store-loss-strands-tenants.md).

Watching for broken connections, or for stores' restarts, was rejected: a gateway hides both.

It costs one more read of storage after each of those calls, which concurrent calls share, and two for a publish to a later group. So a cold open on S3 takes one more round trip, and a failover two. No commit waits for them,
unless its tenant has no standby. The first worker answers one small call a second from each other.

`TestNoCallSucceedsOnACopyThatIsSwappedInDuringIt` and `TestIdleWorkersKnowTheNewestMarkOfOneThatTheyNeverAsk` show it.

## Where a worker can't tell

Take two runs. In one, worker A changes a head, and storage is then swapped for a copy from just before. In the other, A changes nothing and nothing is swapped. Until a message from A reaches worker B,
directly or not, B has the same state and gets the same answers in both, and in the second it must serve. So a copy passes at B if all that it lacks is news that hasn't reached B: the last 2 to 3 s, or more if the two are cut off.
To close that, every change of a head would have to wait for every worker, and one silent worker would stop all failovers. A still refuses the copy, and the others follow once they hear of its mark.

Two smaller gaps could be closed, and aren't. A head that exists is only a hint when it is read, so `tenant show` may describe a cold tenant from the copy until the next look, 2 s later.
And if the very head that is the newest landmark is being published during the swap, that write may land on the copy, and leave only older marks to give it away.
