# Stopping one old proxy ended the older ones

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model), in [a fix](knex-fails-for-good-after-proxy-reload.md) that was never released.

**How it showed** After two reloads, the documented SIGTERM to the middle proxy also ended the first, and with it that one's Knex applications.

**Cause** An old proxy judged by its child's exit status whether the serving proxy had crashed. But its child may be an old proxy too. The same guess failed the other way: once a proxy in the middle had gone, the ones before it outlived a crash of the newest.

**Fix** The proxies of one port share a pipe, which each holds open for writing until it is replaced. An old one exits when that has no writer left.

The cost is that the old ones now also end if the newest is stopped by its process id, with any requests that they still have. That lets systemd start another. None of this was tried under a real systemd.

**Rejected** To excuse a child's death by SIGTERM would have left SIGKILL, and a stop that runs out of time.

**Test** `TestAnOldProxyEndsOnlyWhenItsPortHasNoProxy`.
