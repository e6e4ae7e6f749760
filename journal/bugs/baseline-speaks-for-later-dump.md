# A group's `--has none` ran the first migration on a dump that was loaded afterwards

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), by reading. A developer (a model) showed it.

**How it showed.** A first migration was added with `--hold --paused`, and a second `add` said `--has none`. Then a dump that already had 700 cents was loaded into a new tenant. After `resume`, it had 70,000.

**Cause.** The dump's mark was the same as that of any tenant which only its tables put in doubt. So the next look took it for one of the kind that the `--has` had named.

**Fix.** If its group has a `--has` already, a dump's tenant is also marked as one whose list doesn't count, and no group's `--has` speaks for such a tenant. Release 0.5.0 holds it too, so this needs no level.
A later import's mark would have refused the rest of a dump that comes in several commits.

**Tests.** `TestABaselineDoesNotSpeakForALaterDump` and `TestAHasSpeaksForNothingThatComesWhileItsMigrationIsPaused`.
