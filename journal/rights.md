# Rights for tables

A user's trial (by a model) dropped a protective trigger with the application's token, changed a posted entry, and put the trigger back. Any read-only token read the payroll, and none could be revoked alone.

## Where a right is checked

One prepared statement serves thousands of tenants and every token. SQLite's authorizer runs only when a statement is compiled.

| Option | Verdict |
|---|---|
| Make the rights part of the statement cache's key | Not built. Each list of rights would compile its own copy of each statement, and crowd out the others |
| Check the root page of each cursor that opens | Not built. It costs every run, and can't tell a trigger's cursor or a foreign key's from the statement's own |
| Note what a statement needs while it compiles, and compare before each run | Chosen. A full token pays one comparison of a length |

SQLite may compile a statement again inside a step, so a need is also checked at the moment when it is noted.

## The authorizer alone is not enough

Its `READ` misses the columns of `NATURAL` and `USING`, so a join could test guesses at a salary. It says nothing of the rows that `REPLACE` deletes. It names the trigger or view that a part
belongs to, but a `WITH` clause of the same name gives the same answer. So `sqlite/core/uses.go` listens where the compiler holds the table itself, and sends what it hears through the authorizer.

A wrong guess: that SQLite's own flag for "this may replace a row" misses a table `WITHOUT ROWID` with no other index. That holds only for builds without the pre-update hook, and ours has it.
Taking the special case out failed no test, so it went. The tests keep such tables, in case the build changes.

## Whose rights

Triggers and foreign keys have the schema's. Otherwise whoever may post an entry could also forge the trail that a trigger keeps of it. A limited token's policy on conflicts [doesn't reach them](bugs/replace-gets-round-triggers-of-no-schema-token.md), so it has prepared statements apart from a full token's.

Views have the sender's. With the schema's they would make a good filter of rows, but SQLite pushes a query's conditions inside a view, where an error's message can show a row that the view leaves out.

Temporary objects need the right to the schema. A temporary trigger would act with the schema's rights, and its `RAISE(IGNORE)` could skip the tenant's own.

## Revoking a subject

The tenant's settings have a hash and an epoch for each revoked subject, and a token has the epoch that its subject had when it was made. So a revocation is as durable as that of all tokens, takes
the same ways to feeds, loans and the past, and needs no clock. A list in the cluster record would have put two million tenants' revocations into one value.

A receipt's print includes the token's rights, unless those are full. Giving each list of rights its own keys would have let a resend under a new token apply twice.

## Who made a commit

The first plan put the author in the log record. But history keeps only a record's change, so the author would have been lost at the next checkpoint. It is in the change's header, beside its date.

A change of schema could be audited in three places. The worker that takes a request would have to read every body, and would guess. A reader of the history would cost work for each tenant.
The writer knows for certain, by SQLite's schema cookie, which rises even if a trigger is dropped and put back. It syncs the event to its own disk before it appends the record.
That event is lost with the disk, so [the next writer records the change again](bugs/schema-change-lost-from-audit-log.md).

## Issuers

`go-oidc` does discovery and checks the claims, and `go-jose` reads the keys. The first library's own cache of keys was not used. It fetches again for every unknown key id, never drops a key by itself,
and is empty after a restart, so an issuer that is down would stop valid tokens. The keys are in the cluster record instead, and each worker also keeps what it has fetched, so that a rotation needs no storage.

A token whose key is unknown gets 503 if its issuer can't be asked, and 401 only if the keys at hand are later than the token. A wrong 401 signs a user out, and a wrong 503 costs a retry.

An issuer's token has no epoch. But epochs are already drawn from the time, so its `iat` is compared with them.

## The cost

`paddock bench app --workers 3 --tenants 100 posting@12000`, with its tokens changed for the trial, ran in turn on 12 cores of a machine whose other cores and disk were busy. The figures are µs of CPU for a request, proxies included.

| Token | With a full token | With this one | Means |
|---|---|---|---|
| A subject and 3 rights | 433, 445, 428, 445 | 431, 424, 451, 436 | -0.5% |
| A subject and 30 rights | 450, 460, 460, 443 | 470, 470, 474, 452 | +2.9% |

The first difference is within the noise. The second is over the 2% that was the aim. Little of it is the check: in a profile of `BenchmarkRights`, that takes about 2% of the engine's 40 µs.
The likely cause, which was not isolated, is the token's own length, since each request carries it through a proxy to a worker.
Three earlier pairs with 30 rights ran flat out, always with the full token first, and gave +2%, +11% and +13%. The full token's own runs differed by 15% there.

## Tests

`TestRandomStatementsShowAndChangeNothingForbidden` runs random statements under random rights on two tenants that differ only in what may not be read, and on plain SQLite.
A run of 100,000 statements, of which 55,720 were refused, found nothing. A reviewer (a model) then gave it triggers, cascades, FTS5 with its shadow, content and vocabulary tables, and the statistics. Another 30,000 statements, of which 18,271 were refused, found nothing.
Reading the code found more: [`case_sensitive_like`](bugs/like-pragma-bends-constraints.md), [`table_list`](bugs/table-list-needs-rights.md), and [an undelete](bugs/undelete-revives-issuers-tokens.md).
