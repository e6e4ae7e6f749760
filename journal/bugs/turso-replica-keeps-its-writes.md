# A Turso replica reports writes that the tenant never gets

Status: client
Area: clients
Severity: loss

- Symptom: A write on an embedded replica succeeds, and the tenant never gets it
- Trigger: Any write through `@tursodatabase/sync`
- Remedy: Run `PRAGMA query_only = 1` on the replica, and write through an ordinary client

[A trial of the client](../embedded-replicas.md#tursos-local-writes) found it. `@tursodatabase/sync` runs a write on its own file, and reports success. That replica's reads are wrong from then on.

**Cause** The client sends nothing, and its next pull has only its revision.

**Tried** A first page that makes the file read-only, as libSQL gets. With the write version 3, the client calls the file corrupt. Marked for auto-vacuum, the file is read-only to it, but then it fails to open, since it writes tables of its own.
To refuse every pull would end the replicas that only read. `PRAGMA query_only = 1` on the replica makes such writes fail.

Its `SAVEPOINT`, which begins no transaction, can no longer harm the tenant, since [it is refused](turso-replica-commits-half.md).

**Checked** by a second developer (a model), on paper. With no request to refuse, only the file's content could stop the write. A failing trigger on each table would need pages that the tenant doesn't have, and the replica would no longer equal it. That was not built.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow turso-sync`. A replica whose file exists already still runs on that file, though its pulls fail.
