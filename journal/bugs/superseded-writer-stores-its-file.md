# A superseded writer's write or deletion of a file can still take effect

Status: open
Area: storage
Severity: minor

- Symptom: Storage gains a file that nothing names, or loses one that nothing needs
- Trigger: A superseded writer's call arrives late
- Remedy: Nothing is needed, since clients can't see it

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A checkpoint's file is on its way to a bucket when its writer is paused. Another writer takes over and commits. The file then arrives, and is stored. The case shows the write, and a deletion has the same gap.

**Cause.** The writer reads the head and then sends its request, and S3 can make a request depend only on its own object.

**What was tried.** No fix was attempted. We checked [the argument](../floors.md#a-superseded-writers-files). It holds for deletions. A write could be fenced as a multipart upload that begins before the head is read, if every claim aborted the uploads under way. That takes three requests for each file and a listing for each claim, for a file that no head will name and no client can see.

A second developer (a model) checked that, and agrees. A deletion that is on its way could be stopped only by changing its object first, so each takeover would have to rewrite every file that might be doomed.
With multipart uploads, a failover would fail whenever a listing or an abort did. Either would trade the bound on failover for nothing that a user can observe, so we built neither. A later sweep removes the stray file (L5).
