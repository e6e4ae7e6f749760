# A tenant could confirm a guess at another's SQL literals by timing

Status: fixed
Area: access
Severity: leak

**Found by** developers (models), who had listed it as a limit of the guarantees.

**How it showed.** By reading: tenants with alike tables share connections, and so their prepared statements. `SELECT ... WHERE email = 'a@b.c'` ran faster if a neighbour had just run that very text.

**Cause.** The cache's key was the text. So was that of the table of requests which ran long, and which therefore wait for a core before they start.

**Fix.** A statement with a comment or a literal is cached under its database too. The table of long requests hashes statements with their literals masked.

| Option | Against |
|---|---|
| Keep one statement for each text, and prepare it again for another tenant | Losing one's own statement confirms the guess just as well |
| Count 0 and 1 as literals | `LIMIT 1` and `SELECT 1` are in most of an ORM's statements, and are no secret |
| Count each word in double quotes, which SQLite may take for a string | ORMs quote every name |

**Cost.** A statement with literals is prepared once for each tenant and connection, and among thousands of active tenants nearly every time. The benchmark's posting has none, and does no more work.

**Left.** Timing still shows that some neighbour has used a statement with given names and no values.

**Test.** `TestNoStatementWithValuesServesAnotherDatabase` in `worker/engine/sqlite`.
