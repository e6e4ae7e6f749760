# An application with a tool's token ends the protection of its rebuild

Status: fixed
Area: sql
Severity: loss

It is what remains of [an earlier bug](other-clients-on-lets-delete-cascade.md). A tool sends `foreign_keys=OFF` alone. An application with the same token connects and sends `ON`. The tool's `REPLACE` then cascades.

**Why it stayed open** [The bytes are those of the tool's own `ON`](../closing-streams.md#whose-on-it-is). Any token can be shared, so only refusing every lone `OFF` would close it, and Prisma, Kysely, goose and Atlas would have no way left.

**Checked** by a second developer (a model). The argument holds where the token is shared. It didn't for an application with the admin token beside a tool with its own, so [that is fixed](admin-application-ends-tools-note.md).

**Fix** There is no note for an `ON` to end. A lone `OFF` needs a schema tool's token, and no statement of that token cascades unless its own request says `ON`: see [the rule](../pragmas.md). `TestNoKeyActsForAClientThatMayHaveTurnedKeysOff` and `TestAPoolTurnsKeysOffOnlyWithinACallOrWithASchemaToolsToken` show it.
