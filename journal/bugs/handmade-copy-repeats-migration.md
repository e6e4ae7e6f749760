# A file that a program has filled from a tenant may take a migration twice

Status: open
Area: migrations
Severity: loss

- Symptom: An import takes a migration that its rows already have
- Trigger: Importing a file into which a program has copied all tables of a branch, or of a tenant that was changed by hand. So does a `VACUUM INTO` copy of a replica that was filled before level 5
- Remedy: Use `paddock tenant export`, or give the import `--has`

**Found by** a developer (a model), while fixing bugs of its kind.

**Cause.** Such a file has `libsql_migrations` as the tenant stored it, and an import believes the list of any file that isn't [known as a replica's](replicas-file-repeats-migration.md).

**What was tried.** No fix was built. An import could believe only a file with an export's mark. That would refuse templates that are made by hand, which have no `--has`, and the exports of the earliest releases.
