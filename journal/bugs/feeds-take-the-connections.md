# Change feeds took the connections of other calls, and kept a proxy from stopping

Status: fixed
Area: clients
Severity: outage

**Found by** an independent tester (a model), before the feeds were released.

**How it showed.** With as many open feeds as `MaxConns`, a Go client sent its other calls to that worker one at a time. The proxy has the same code, and 1,024 connections.
A proxy with one open feed also took 45 s to stop, during which nothing listened, and then failed.

**Cause.** Both took a feed for a download, which ends by itself.

**Fix.** A feed has a connection of its own, outside the bound. A proxy that is told to stop cuts its feeds, and their clients go on from their cursors.

**Test.** `TestFeedsLeaveTheConnectionsToOtherCalls` and `TestStoppingEndsTheFeeds`.
