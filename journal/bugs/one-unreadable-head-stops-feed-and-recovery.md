# On S3, one head that couldn't be read stopped the feed of changed tenants, and the care of workers

Status: fixed
Area: storage
Severity: outage

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**How it showed.** One cold tenant's head was damaged. The feed named no cold tenant. After two restarts the status said "Wait" for ever, and named nobody. `node remove` and `accept-loss --all` failed.

**Cause.** [Once more](unreadable-head-fails-migration-commands.md), one failed read failed its whole page of a listing.

**Fix.** We went through every listing.

| Listing | With such a head |
|---|---|
| The feed's census | Keeps what it knew of that name, and reads it again at each pass |
| The status's search after restarts | Ends, and names the tenant. That is no risk to redundancy, since a running worker that had its replica would report it |
| The search while several workers are down | Stays unsure, and names the other stranded tenants |
| `node remove` | Removes a drained worker. For a dead one it names the tenant, and needs `--accept-loss` |
| `accept-loss --all` | Opens the others, and then fails with the name |
| The janitor, after a lower retention | Does the others, and tries that one at each round |
| Whether storage was ever used | It was |
| `tenant list --group`, `group delete`, `tenant deleted`, `template list`, the audit log, and the list of workers | Still fail and name the object, if it is one of theirs, since a short answer would be a wrong one |

**Cost.** Each status repeats the search while it names such a tenant. The tester's script wants `status --wait` and `accept-loss --all` to exit with 0, which would pass that tenant for safe.

**Test.** `TestAHeadThatCantBeReadStopsNeitherTheFeedNorTheCareOfWorkers`. The janitor's part has none.
