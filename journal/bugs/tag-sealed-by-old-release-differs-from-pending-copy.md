# A tag that 0.6.0 has sealed differs from a backup's copy that has it as pending

Status: damage
Area: tenants
Severity: minor

- Symptom: `paddock tag verify` rejects the tag's export from that snapshot, or from a cluster that was restored from it. The tenant's own rows are right
- Trigger: A group has migrations, a snapshot has its tag as pending, and a worker of 0.6.0 seals the tag afterwards
- Remedy: Export the tag from the cluster, or from any later snapshot. After the upgrade, take a snapshot once `paddock tag show` says that the tags are sealed

**Found** by a developer (a model), who followed a tester's lead on the real programs. The export from the earlier snapshot failed the proof, and that from the next snapshot met it.
The two files' rows differed only in the date of a row that an export adds to `libsql_migrations`.

**Cause** Release 0.6.0 dates such rows by the clock at the sealing, and signs those bytes. [This release gives them a fixed date](restored-tag-fails-its-proof.md).

**Why it can't be repaired** The earlier snapshot was complete before the sealing, so nothing in it says which second that was. And a sealed tag must keep its bytes, since its proof may have been handed out.
