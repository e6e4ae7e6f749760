# Idle tenants' marks rewrite each other until the log is full

Status: fixed
Area: replication
Severity: outage

The simulation found it, in seed 4374 of 5,000, and an independent tester (a model) traced it. One worker was cut off from storage, and a write to one of 40 tenants was refused for over 10 s.
Release 0.3.0 has it too.

**Cause** The tenant changed hands again and again, which looked like the cause, and wasn't. Each refusal was for a full log. One log of 8 KiB spanned 21,861 bytes, of which records were 514. The rest were marks.
A replica with no records has its mark written again once the log has grown by a sixteenth of its limit, so that it doesn't hold the front back. If all the marks together are larger than that,
one pass makes them all old again. A log that is crowded makes a pass at every tick, and so stays crowded.

A real worker needs about 100,000 idle replicas on the smallest log for this, by arithmetic. One with much memory and a small disk may hold that many.

**The fix** The age at which a mark is written again is now that sixteenth plus the size of all marks. Seed 4374 passes. In its weather, 1 of 150 timings failed before and none does now, which alone proves little.
`TestTheMarksOfManyIdleTenantsDoNotKeepRewritingEachOther` shows the cause: ten passes over an idle log of 131 KB made it 1.4 MB.
