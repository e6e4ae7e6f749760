# Three limits of embedded replicas aren't in the manual

Status: fixed
Area: clients
Severity: minor

**Found** by an independent tester (a model).

A replica of `@libsql/client` drops named arguments and ignores `encryptionKey`. `@tursodatabase/sync` can't open a tenant with `auto_vacuum`.

**Cause** All three are in the clients. The arguments and the key never reach Paddock, and a replica needs the tenant's own pages.

**Fix** The reference names each, with its way round. The text describes others' clients, so no promise of Paddock's got weaker.

**Test** None, since no code changed.
