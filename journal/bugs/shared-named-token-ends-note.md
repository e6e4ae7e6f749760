# An application with a tool's token ends the protection of its rebuild

Status: open
Area: sql
Severity: loss

- Symptom: A tool's `DELETE` or `REPLACE` cascades after its `foreign_keys=OFF`
- Trigger: An application with the tool's own token sends `ON` meanwhile
- Remedy: Give the tool a named token of its own

It is what remains of [an earlier bug](other-clients-on-lets-delete-cascade.md). A tool sends `foreign_keys=OFF` alone. An application with the same token connects and sends `ON`. The tool's `REPLACE` then cascades.

**Why it is open** [The bytes are those of the tool's own `ON`](../closing-streams.md#whose-on-it-is). Any token can be shared, so only refusing every lone `OFF` would close it, and Prisma, Kysely, goose and Atlas would have no way left.

**Checked** by a second developer (a model). The argument holds where the token is shared. It didn't for an application with the admin token beside a tool with its own, so [that is fixed](admin-application-ends-tools-note.md).
