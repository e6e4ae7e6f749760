# A worker that returns from a partition erases deleted tenants by a retention that was raised meanwhile

Status: fixed
Area: tenants
Severity: loss

Found by an independent tester (a model).

**Promise** [A deleted tenant is kept for the retention](../../docs/tenants/data.md#delete), and can be brought back with every acknowledged commit. Safety holds under partitions.

**Steps** Run three workers, three stores and a coordinator, with a retention of 10 s. Delete four tenants. After 6 s, cut the worker that is the janitor off from all other nodes.
Raise the retention to an hour through another worker, which answers 200 before any tenant has expired. Mend the links 5.5 to 8 s later, and undelete.

Three or four of the four get 404 `TENANT_NOT_FOUND`, under 20 s after their deletion, while the status is well. It is a race: five clusters of five showed it, in 15 tries altogether.
With a cut of 8 to 13 s it took about 50 tries, probably since another janitor then gets there first. So it takes a tenant whose old retention ends during the cut.

**Control** With no cut, every tenant came back, in 26 tries. So they did when the worker was cut off from the stores alone, paused, or restarted.

**Cause** By the code: `Janitor.tidy` deletes by `j.Retention()`, which is the worker's copy of the cluster record, however old. The raise waits for no worker.
When the links return, the janitor's round races with `Records.follow`, which pauses for 1 to 2 s after a failed read.
A cold tenant's history is expired by the same value, though no run lost any. A janitor that begins with an old record would also bring forward every head's sweep time (`replan`).

677cc5f has it too: four clusters of four, in 24 tries with the longer cut.

**A right result** The janitor deletes only by a record that it has read from storage since it found the head due.

**Fix** Whatever erases by the retention first takes the time, then reads the cluster record from storage (`Records.Reread`), and goes by both. So a raise that it misses
came after the data had expired. That holds for the janitor, with deleted and with cold tenants, and for an open tenant's checkpoints, which had the same fault.
If the record can't be read, nothing expires, and checkpoints and purges go on. An undelete also reads it before it calls a tenant expired.

`Records.CatchUp` was no answer, since it takes the coordinators' word, and whoever changes the record may die before telling them.

**Cost** One read of the record for each expiry, shared between those that coincide. No commit waits for it. While the storage that holds the record is down,
history and deleted tenants stay in every group. Until a poll has noticed that, a checkpoint with history to expire waits up to 5 s.

**Left** Until a worker that was cut off has read the record again, its list of deleted tenants and its range for reads of the past go by the old retention. That erases nothing.

**Tests** `TestAJanitorThatMissedARaiseOfTheRetentionErasesNothing`, `TestAJanitorThatMissedARaiseOfTheRetentionKeepsAColdTenantsHistory`,
`TestAWriterThatMissedARaiseOfTheRetentionKeepsItsHistory` and `TestADeletedTenantEndsWithTodaysRetention` fail without it. In the tester's case every tenant came back, in nine tries.
