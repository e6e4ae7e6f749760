# A change of migrations answered early, if a worker noted a failure meanwhile

Status: fixed
Area: migrations
Severity: minor

**Found by** CI, in which `TestAMigrationThatFailsEverywhereStopsNoWrites` failed once. A developer (a model) repeated it twice in 80 runs on busy cores.

**How it showed.** `POST /v1/migrations` answered `{"open_waiting": 1}` after 0.3 s, with no `failed_everywhere`, though it should wait up to 5 s. The command asks for the status next, so only callers over HTTP saw it.

**Cause.** A change polls the workers three times, and only the first poll waited. Once a second, a worker notes its failures in the plan. That is a new revision, after which each open tenant is looked at again, and counts as waiting until then. If that fell between two polls, the change gave up.

**Fix.** A change whose second poll finds a tenant waiting goes back to the first, while its 5 s last. The last poll always waits.

**Wrong guess.** We suspected the change that stopped workers from decoding unchanged plans. It had no part in this.

**Test.** `TestAChangeWaitsForATenantThatOnlyALaterPollFinds`.
