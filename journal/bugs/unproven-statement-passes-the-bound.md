# A transaction's statement is refused only after 11 s

Status: open
Area: cluster
Severity: minor

- Symptom: A statement inside a transaction gets `STREAM_EXPIRED` after 11 s, where the bound is 10 s
- Trigger: Its writer is killed just as it answers, while another worker is paused
- Remedy: Run the transaction again

**Found** by a developer (a model), in one of seven runs of `TestARestartBesideASilentNode/worker` during [the work on overload](../overload-redesign.md), on a very busy machine. It didn't show in five runs from before that work, which is too few to rule that out as the cause. Nothing was lost or wrong.

**Cause.** Not traced. The statement went through a third worker, and was sent a millisecond before both faults. Its refusal says that there was no proof of the killed writer's answer, and came as the paused worker resumed.
That proof is awaited for `vouchTimeout`, which is 2 s, and a request is held for 9 s. So our guess is that the two add up.
