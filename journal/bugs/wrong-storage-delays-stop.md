# A worker on the wrong storage takes 25 s to stop

Status: fixed
Area: operations
Severity: minor

An independent tester (a model) noticed it, and a developer (a model) repeated it: three workers with open tenants, an old copy of the stores, and SIGTERM. The steps for going on with a copy stop every worker.

**Cause** The worker tried to hand its tenants over, or to put them to sleep, for all the time that it has for that. Both need storage.

**The fix** It stops at once, and keeps its log, as after a crash. If others have the right storage, they have taken its tenants already. It costs nothing.
`TestAWorkerOnTheWrongStorageStopsWithoutAHandover` in `e2e` fails without it.
