# After the upgrade, a trigger's call of its application's function ran Django's

Status: fixed
Area: imports
Severity: wrong

An independent reviewer (a model) found it by reading. No release had it.

**Symptom.** Release 0.5.0 took a file whose trigger calls the application's own `sha256`, with `--allow-missing`, and that trigger failed. At level 4 it would have stored Django's hexadecimal text, where the application's may give a blob.

**Cause.** Imports asked for a declaration, and tenants that were already there were never asked.

**Fix.** Content from before level 4 whose schema has such a call gets a stamp of its own, under which the functions with common names fail, with a message that says how to go on. The stamp goes when the last such call does.
Keeping the third level's stamp would have needed no new one, but an index with `LIKE` would then be repaired for ever.

**Test.** `TestAnEarlierTenantTakesNoProgramsOwnFunctionForDjangos`.
