# A typing mistake in a migration stopped every tenant's writes

Status: fixed
Area: migrations
Severity: outage

**Found** by the author of [the rule that stuck tenants refuse writes](../behind.md), who listed it as a cost. No release had it.

**Cause** Every stuck tenant refused, even if nobody had been told that the migration was in force. And the promise was stored as soon as no open tenant waited, even if all had failed.

**Fix** A step that has failed, and that no tenant is seen to have, isn't promised (`migrate/flop.go`). The call names it in `held_by`, which callers already had to heed, and in `failed_everywhere`. The commands fail.
Tenants that are stuck on a step that was never promised take writes. Safety rests only on nobody having been told of success, so a wrong view of who has the step costs at most a refusal, or a failed command.

Workers don't hear of an ordinary promise, so their own plan can't say "never promised". The revision that notes the failure can, and a promise after that is a revision too. Until that note comes, within a second, the tenant's writes wait.

| Rejected | Why |
|---|---|
| `add` runs it on a sample first, and stores nothing if all fail | It wakes tenants, runs a long migration twice, and misses a mistake in `amend` |
| The same on a copy of the schema | It refuses sound cases: a change that the tenant's own tool has applied, or that is about to be skipped |
| Pause it, with `--stay` | Writes are refused until then, and `skip` or `release --has` would leave it paused for everybody else |
| Never promise a step that has any failure | An operator may well deploy when one tenant in a million has failed |
| Make every promise a revision | Each open tenant would be looked at twice for each migration |

**Left** If no tenant is open, `add` succeeds, the application may be deployed, and so the tenants that then fail must refuse.

**Test** `TestAMigrationThatFailsEverywhereStopsNoWrites` in `e2e`. Half of `verify`'s failing migrations are first promised to a canary, so that it still demands refusals.
