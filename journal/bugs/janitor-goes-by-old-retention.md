# A worker that returns from a partition erases deleted tenants by a retention that was raised meanwhile

Status: open

Found by an independent tester (a model).

**Promise** [A deleted tenant is kept for the retention](../../docs/data.md#delete), and can be brought back with every acknowledged commit. Safety holds under partitions.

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
