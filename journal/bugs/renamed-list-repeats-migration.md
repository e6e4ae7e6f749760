# A framework repeats a migration of Paddock's if Paddock doesn't know its list

Status: open
Area: migrations
Severity: loss

- Symptom: A migration applies twice
- Trigger: Running a framework on a tenant that Paddock migrates, if you have renamed its table or Paddock doesn't know that framework, and a migration doesn't add its row there
- Remedy: Keep the table's default name, and end each migration with its row

**Found by** a developer (a model), while fixing bugs of its kind.

**Cause.** [The guard](knex-runs-paddocks-migration-again.md) knows a list by its default name and its columns. A table `done(name)` could be anything.

**What was tried.** Six lists are known by their columns under any name. Going by parts of names [stopped correct applications](ordinary-table-stops-migrations-and-writes.md). For the rest, the operator would have to declare the table, which is no safer than remembering its row.
