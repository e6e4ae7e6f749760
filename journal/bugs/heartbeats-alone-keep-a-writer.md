# Heartbeats alone kept a writer that could commit nothing

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) found it. A firewall ended a writer's connections to its standbys, but for those of the heartbeats, and dropped new ones. Nobody took over, and the tenant got 503 or 504 for as long as that lasted. Nothing was lost.

**Cause** Heartbeats have a connection of their own, and said that their sender was able whether or not it had one for records.

**Fix** A worker that has failed to dial a partner says in its heartbeats that it can't work with that one, and keeps dialling. The tester's tenant then failed over in 2.3 s.
To send records on the heartbeats' connection would have spared the failover, but heartbeats would then queue behind records just when they matter.

**Test** `TestAWriterThatHasOnlyItsHeartbeatsIsReplaced`, in the simulation.
