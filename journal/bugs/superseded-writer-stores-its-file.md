# A superseded writer's write or deletion of a file can still take effect

Status: open
Area: storage
Severity: minor

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A checkpoint's file is on its way to a bucket when its writer is paused. Another writer takes over and commits. The file then arrives, and is stored. The case shows the write, and a deletion has the same gap.

**Cause.** The writer reads the head and then sends its request, and S3 can make a request depend only on its own object.

**What was tried.** No fix was attempted. We checked [the argument](../floors.md#a-superseded-writers-files). It holds for deletions. A write could be fenced as a multipart upload that begins before the head is read, if every claim aborted the uploads under way. That takes three requests for each file and a listing for each claim, for a file that no head will name and no client can see.
