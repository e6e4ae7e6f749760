# After a failover, commits were acknowledged on the disks of one zone alone

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) stopped one of three zones, and waited until the tenants of a second had both standbys in the third. It then stopped the second zone's workers.
One standby took over and kept the other, in its own zone. All 6 tenants acknowledged commits while nothing ran outside that zone. None was lost, but the zone could have taken them with it.

[An earlier fix](three-zones-kept-all-copies-in-one.md) took the writer's zone out of its buddies. But a takeover also offers the former members, and `Writer.suits` compared those only with whoever was picked already.

`placement.TooNear` now gives the bound, and `suits` holds every candidate to it. A writer that has such a standby from before gives it up, even if it is then left with none.

A drain did the same by another way. The bound was worked out without the draining workers, so while the second zone's workers handed over, the cluster seemed to have two zones,
and the writer's own became buddies. The bound now counts them.

**Cost.** While both other zones are down or drained, each commit waits for storage. To shrink a cluster to one zone for good, remove the other workers.

`TestATakeoverKeepsNoStandbyInItsOwnZoneWhileTheOtherTwoAreAway`, `TestAMoveFromADrainingZoneKeepsNoStandbyInItsOwnWhileTheThirdIsAway` and
`TestAWriterGivesUpAStandbyThatIsTooNearEvenForNone` show it.
