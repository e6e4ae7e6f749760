# A worker whose disk hangs goes on taking a token whose revocation it missed

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it. It breaks this promise: a retired key, an old admin token or a revoked named token works at a worker that wasn't told only until that worker reaches storage.

## How it shows

A worker's disk hangs, and the cluster record then changes once, in any way. The worker is cut off for a few seconds, in which a named token is revoked: the call gets 504, and names it.
25 s after the cut, the worker reaches storage and the coordinators, and still takes the token. A listing gets 200, and a create 201.

It showed in 2 of 2 runs of its case. The listing also got 200 on real ext4, once frozen and once on a device that took no writes. With a sound disk, both get 401.
It ends when something else has the worker read the record, as SQL with that token does, which healthy writers refuse.

## Cause

`Records.follow` (`internal/cluster/records.go`) both polls storage and saves each new record to the disk. While a save hangs, it neither polls nor heeds the coordinators' announcements.
So the worker also misses any other change that isn't sent to it.

## The fix

The record is saved by a goroutine of its own (`cache.keep`). So is the worker's mark, whose save ended its looks at storage in the same way. A clean stop still waits for both.
The case then got 401 for both calls. `TestTheRecordIsFollowedWhileItsSaveHangs` fails without it. It costs nothing.
