# A framework repeats a migration of Paddock's if its list has an ordinary name

Status: open
Area: migrations
Severity: loss

- Symptom: A migration applies twice
- Trigger: Running a framework on a tenant that Paddock migrates, if you have renamed its table, and a migration doesn't add its row there
- Remedy: Keep `migrat` in the table's name

**Found by** a developer (a model), while fixing bugs of its kind.

**Cause.** [The guard](knex-runs-paddocks-migration-again.md) knows a list by its name or by some columns. A table `done(name)` could be anything.

**What was tried.** Knex's, Alembic's and Phinx's lists are known by their columns under any name. For the rest, the operator would have to declare the table, which is no safer than remembering its row.
