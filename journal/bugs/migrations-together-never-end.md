# Migrations that each fit their worker refuse each other for ever, and their tenants stay down

Status: fixed
Area: migrations
Severity: outage

Found by an independent tester (a model), trying the [fix for a migration on a tight disk](tight-disk-loops-migration.md). It needs no fault, and no tight disk.

**Promise** A cold tenant takes what it lacks before its next SQL, and a migration that is slow goes on. One that fails leaves its tenant serving, and shows in the status. Every request within the limits gets its turn, and a sweep ends.

**Steps**

1. Start three workers with `--memory 256MiB --cache-disk 128MiB`. Fill nine tenants to 80 MB each, and put them to sleep.
2. Add the migration `UPDATE t SET v = v * 100`.
3. Read one row of each tenant, all at once, and again whenever a read is refused.

For the 40 s that it was watched, six to eight tenants get 429 at every read, "no room for more of the tenant's unsaved pages". No migration is listed as failed, and the status says "All is well". Two runs of two.
With twice those settings and tenants of 200 MB, all nine were down for a minute. With no client, `paddock migrate sweep` had five of the nine still pending after 40 s.
With the default settings it takes larger tenants or a smaller disk: it is enough that those which wake together on one worker don't fit together.

**Control** Read one after another, all nine are migrated in 3 s. Six clients that send the same `UPDATE` themselves, at one writer, were all served in 3 s. Release 0.2.0 passed these steps once, but not the larger ones.

**Cause** By the code. Only open tenants wait their turn to migrate (`Host.migrating`); one that wakes for a request or a sweep starts at once. When the room runs out, `DB.admit` (internal/worker/pages/room.go) refuses the transaction with the most pages first.
That is the one nearest its end. It gets `ErrFull`, starts again at once, and takes the room that the next one needed. None is large enough by then for `ErrTooLarge`.

**A right result** A migration that was refused room waits until it can run alone, or the oldest is never the one that is refused.

**Fix** A migration that is refused room no longer fails its readers and starts again with the next. It pauses, from a quarter of a second to 8 s, and then tries again while no other such one does (internal/worker/tenant/migration_room.go).
First tries still run side by side, so a small migration waits behind no large one. They can refuse one that is trying again, but each only once. In the tester's steps all nine are served after 4 s.

**Cost** A reader of such a tenant waits, and gets 503 after its 9 s, in place of a prompt 429.

**Test** `TestMigrationsThatDoNotFitTogetherAllEnd`.
