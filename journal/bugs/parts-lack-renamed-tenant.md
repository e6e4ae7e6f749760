# A continuous backup in several parts lacks a tenant that is being renamed

Status: open
Area: backups
Severity: outage

- Symptom: A cluster that is restored from a continuous backup has a renamed tenant under neither name
- Trigger: The backup runs with `--part`, and the cluster is lost after a fork and the deletion of its source, while the fork's part is behind
- Remedy: `restore-cluster` names the tenant, and the `paddock backup restore` that brings it back. To avoid that, run a backup between the fork and the deletion

A developer (a model) found it, as what remains of [an earlier bug](renamed-tenant-is-in-no-snapshot.md). The same can happen with one part, if the fork takes a name that has just been freed, or is renamed again at once.

**Cause** Each part takes a deletion once it has copied the earlier creations of its own share. It knows nothing of the other shares.

**What we tried** We made a deletion wait for its own part's creations, which mends the usual case. If it waited for every part's tip, one stopped process would hold back all the others, and two deletions would wait for each other, since each holds back its tip's time.
We also thought of having the restore bring back whatever was deleted after its moment. But no tombstone has the time of its deletion, so that could undo a deletion from just before.

**Test** The expected failure [`parts_lack_renamed_tenant.py`](../../openbugs/cases/parts_lack_renamed_tenant.py).
