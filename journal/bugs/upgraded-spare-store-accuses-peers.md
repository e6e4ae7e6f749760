# A new group with one store that was started on 0.2.0 takes its other two for lost

Status: fixed
Area: storage
Severity: outage

Found by an independent tester (a model), in a random run with stores of both releases. No release has it.

**Promise** A store that restarts catches up, and a new group takes its share.

**How it showed** One of three stores that had yet to be added was started on 0.2.0, and upgraded. The slots moved to the other two, which the status said had come back without their data. After one of those restarted, 20 of 40 tenants were refused. Nothing was lost.

**Cause** A directory with no id presumes that its peers' have none either, so that two empty ones can't replace them (S4). The peers had no identity yet, and so no roster to say otherwise.

**The fix** In a later group, a directory with neither the identity nor the map presumes nothing. Such a group gets both before any data. The first group is as before, since its directories from 0.1.0 have data and no identity.

**Cost** None.

**Test** `TestASpareStoreOfAnEarlierReleaseTakesNoPeerForLost`, which failed before the fix.
