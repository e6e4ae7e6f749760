# An application with a tool's named token, or the admin token, ends the protection of its rebuild

Status: open
Area: sql
Severity: loss

It is what remains of [an earlier bug](other-clients-on-lets-delete-cascade.md). A tool sends `foreign_keys=OFF` alone. An application with the same named token, or the admin token, connects and sends `ON`. The tool's `REPLACE` then cascades.

**Why it is open** [The bytes are those of the tool's own `ON`](../closing-streams.md#whose-on-it-is), or of an operator's. Any token can be shared, so only refusing every lone `OFF` would close it, and Prisma, Kysely, goose and Atlas would have no way left.
