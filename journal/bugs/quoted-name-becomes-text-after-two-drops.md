# After two drops, a trigger reads a missing column's quoted name as text

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). A trigger read `"vat"` from `rate`, and wrote to a table with a foreign key to `clerk`. Requests dropped `clerk` and then `rate`, and made both again, without `vat`. Every sale then booked a tax of 0.

**Cause.** `WatchNames` watched a definition only if it compiled just before the drop. The first drop had broken the trigger without naming it, so it was exempt from the second.

**Fix.** A definition that doesn't compile is watched too. Its words get backquotes if they are names of the dropped table's columns, and all do if what is dropped is a view whose columns can't be listed.
`TestADefinitionThatIsBrokenAlreadyLosesNoNameInADrop` shows it.

**Rejected.** Giving every word backquotes is simpler. But nobody can tell whether a broken definition had strings in double quotes, so an imported view over two tables would stop working once both were rebuilt.
