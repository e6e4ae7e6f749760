# A purged tenant's key fails every backup that has no place for keys

Status: open
Area: backups
Severity: refusal

- Symptom: Each `paddock backup run` fails, and names a tenant that is gone
- Trigger: An encrypted tenant was purged but not shredded, and the backup has never been given `--keys`
- Remedy: Shred that name, as the error says, or give the backup `--keys`

**Found** by an independent tester (a model). One tenant was encrypted as a trial and purged.

**Cause** A purge leaves the wrapped key, since backups may need it, and a run fails while the cluster has a key that no place keeps.

**What is fixed** The error says that the key stays until a shred. `TestNoRunSucceedsWithoutAPlaceForTheClustersKeys` shows that.

**Why the rest is open** An earlier snapshot may need that key. A run would have to show that none in its place does, and that hasn't been tried.
