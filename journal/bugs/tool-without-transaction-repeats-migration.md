# A tool repeats a migration of Paddock's that it runs with no transaction

Status: open
Area: migrations
Severity: loss

- Symptom: A migration applies twice, and the tool then fails
- Trigger: Running a tool such as goose on a tenant that Paddock migrates, if the first file that it lacks has `NO TRANSACTION`
- Remedy: Don't run the tool once Paddock has its files

**Found by** a developer (a model), while fixing bugs of its kind.

**Cause.** [The guard](django-runs-paddocks-migration-again.md) refuses the tool's write to its own table. That comes after the file, which has committed by then.

**What was tried.** No fix was built. Every tool reads its table first, so refusing that read would stop it in time. But the shell's dump, `migrate suggest` and other programs read it too, and they would need a way to say that they mean no harm.
