# After an old copy of storage, `accept-loss --all` seemed to name every tenant that had gone back

Status: fixed
Area: operations
Severity: minor

**Found** by an independent tester (a model), who saw it name eight tenants though all twelve had gone back. Another repeated it: twelve tenants were written to after the copy, four were put to sleep, and the workers were killed.
The command named exactly the other eight. When the workers were stopped cleanly it named none, and all twelve had gone back. No tenant that waited was passed over in six runs.

**Cause** A tenant waits only if a worker holds a replica that storage can't account for. One that has gone cold has no replica, so the only evidence of its later commits was in the storage that is lost.
The command's list was right, but nothing said that it isn't the list of what the copy lacks.

**Fix** The command's help and the steps for an old copy now say so. The behaviour is unchanged, so there is no new test. To name the others, workers would have to remember every tenant that they ever closed.
