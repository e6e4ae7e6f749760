# A copy of a coordinator let a loss be accepted while the old workers served

Status: fixed
Area: cluster
Severity: loss

An independent tester (a model) found it by reading [how terms end](../terms.md). The guarantees named it as a limit, but restoring every machine from snapshots is a usual way to recover a site.

**Cause** A warrant names coordinators by a number on their disks, which a copy has too. `accept-loss` had the copies draw new pledges, and went on after 32 s.
The originals, cut off along with the old workers, renewed those workers' terms for the rest of the hour.

**The fix** The number now also depends on the coordinator's advertised address. A copy elsewhere counts as another coordinator, so the command refuses until the warrants have expired.
`TestACopyOfACoordinatorDoesNotSpeakForTheOriginal` fails without it.

A copy with the same address, in a network of its own, still passes. A number that is drawn at each boot would catch that too, but then every loss that follows a power cut would cost the hour.
