# A schema tool's rename under `legacy_alter_table` strands the children

Status: fixed
Area: sql
Severity: loss

A reviewer (a model) found it, on the day that [tokens for schema tools](../pragmas.md) were built. Release 0.5.0 does the same under a note.

**How it shows** A tool sends `foreign_keys=OFF` alone. Its next call, on another stream, turns on `legacy_alter_table`, renames the parent, makes a new one and drops the old. The children then refer for good to a table that is gone.

**Cause** Keys are really on there, and with keys on SQLite rewrites the children's references even under `legacy_alter_table`. We had thought only of drops and of cascades.

**Fix** Such a rename is refused unless its own request has set `foreign_keys`. To run it with keys off would be a guess, and would strand the children of a tool that had never turned them off. `TestSuchAClientsLegacyRenameMustSayWhetherKeysAreOn` shows it.
