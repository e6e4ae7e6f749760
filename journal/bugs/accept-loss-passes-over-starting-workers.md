# `accept-loss` said that no tenant waited while its workers were starting

Status: fixed
Area: operations
Severity: minor

An independent tester (a model) wiped two workers and two coordinators, started them, and ran `accept-loss --all` after 3 s. It answered that no tenant was waiting, and 25 went on waiting.

**Cause** A worker that is starting tells its load, so it didn't count as down. But it took no questions yet, so the third member was asked, and that only pointed to the writer.

**The fix** The command counts a worker as down unless it has answered its question, and then says which are down or starting. `TestATenantWhoseWorkersAreStillStartingIsNotPassedOver` has the rule.
