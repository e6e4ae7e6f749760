# Restoring a backup gave a trigger Django's function in place of its application's

Status: fixed
Area: imports
Severity: wrong

An independent reviewer (a model) found it by reading. No release had it.

**Symptom.** Release 0.5.0 imported a file whose trigger calls its application's own `sha256`, and nobody wrote to that tenant. After `backup restore` at level 4, the trigger ran Django's function, where [the tenant itself refuses to](upgrade-gives-triggers-djangos-functions.md).

**Cause.** One option had two meanings. A restore always allows what is missing, since the tenant had it. For a file that another SQLite wrote last, the same option declares that its functions are Django's. We had assumed that Paddock has written every tenant last.

**Fix.** A restore says that its file is from a backup, and then only the file's own stamp can declare that.
At first it said so in a parameter, which no test sent to a real worker. The route refused that, and so would a worker of 0.5.0 during a roll. It is now a header.

**Test.** `TestAnEarlierTenantTakesNoProgramsOwnFunctionForDjangos`.
