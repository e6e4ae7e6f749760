# A dump of DB Browser's failed on a foreign key

Status: fixed
Area: imports
Severity: refusal

**Found** by an independent tester (a model). `sqlite3` loaded it.

**Cause** Its `DROP TABLE IF EXISTS` kept the shell from taking it for a dump.

**Fix** Those count as a dump's statements, and keys go off if the tenant has no tables but the ones that it drops. On a tenant that has taken migrations, such a dump is refused like the others.

**Test** `TestDumps`, in `e2e`.
