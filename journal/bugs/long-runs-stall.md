# Under steady load, waits jump in some minutes once timed checkpoints begin

Status: open
Area: storage
Severity: outage

A developer (a model) saw it in [both long runs of the release](../release-figures.md#long-enough-for-checkpoints), in their ninth and twelfth minutes.
The longest wait was 1.7 s in one. In the other, on a starved host, it was 8.7 s, and 10,276 requests failed. All books were correct.

It isn't traced. The stores' CPU rises fivefold every third minute, and we suspect that this work meets the workers' timed checkpoints on the one disk that they share there.
Release 0.3.0 wasn't run that long, so we don't know whether it is new.

No test shows it: it needs twelve minutes of load on eight cores.
