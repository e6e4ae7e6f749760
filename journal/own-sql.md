# Keeping a tenant's text out of our own SQL

**Problem.** Three releases in a row let a shared connection carry one tenant's state to another. [The last time](bugs/failed-delete-turns-off-neighbours-constraints.md), a tenant's text was pasted into SQL that ran with the sandbox lifted.

**Choice.** Two rules, either of which would have kept that bug from other tenants.

1. SQL that runs with the sandbox lifted has the type `ownSQL`. Go turns a constant into that by itself, but no variable. The only conversion is in `ownf`, which puts every argument in single quotes.
   SQLite takes those for a name wherever it expects one, so there is no choice of quotes to get wrong. A connection on which such SQL fails serves no other stream.
2. A connection is shared only if SQLite's own flags, and its `LIKE`, are as our notes say. That is checked when a statement is kept, and when the connection returns to the pool.
   Statements belong to their connection, so closing it ends them too.

**Other options.** Reading every PRAGMA back would take dozens of statements for each request. The word of flags has every switch, and `writable_schema` and the defensive mode too.
It lacks the pager's tuning, such as `cache_size`, which only the first rule and the authorizer protect. Giving each tenant its own connections would end the sharing of statements.

**Tests.** `TestAConnectionIsSharedOnlyWithTheSwitchesThatWeSet` changes each switch behind our back. `TestLookAlikeTenantsIgnoreANeighboursMalformedSQL` compares tenants with plain SQLite
while a neighbour runs and describes mutated statements. On 0.4.0, four of its twelve seeds fail.
