# A worker whose disk hangs goes on taking a token whose revocation it missed

Status: open

An independent tester (a model) found it. It breaks this promise: a retired key, an old admin token or a revoked named token works at a worker that wasn't told only until that worker reaches storage.

## How it shows

A worker's disk hangs, and the cluster record then changes once, in any way. The worker is cut off for a few seconds, in which a named token is revoked: the call gets 504, and names it.
25 s after the cut, the worker reaches storage and the coordinators, and still takes the token. A listing gets 200, and a create 201.

It showed in 2 of 2 runs of [the case](../../openbugs/cases/hung_disk_keeps_revoked_token.py). The listing also got 200 on real ext4, once frozen and once on a device that took no writes. With a sound disk, both get 401.
It ends when something else has the worker read the record, as SQL with that token does, which healthy writers refuse.

## Cause

`Records.follow` (`internal/cluster/records.go`) both polls storage and saves each new record to the disk. While a save hangs, it neither polls nor heeds the coordinators' announcements.
So the worker also misses any other change that isn't sent to it.

## A right result

The token is refused within 10 s of the cut's end. `saveViews` already saves apart from what it follows.

## Of the same kind

Only read: `Binding.look` saves the worker's mark, so a hung disk also ends its looks at storage, and the raising of its mark.
