# The shell split a file with semicolons at its commas

Status: fixed
Area: imports
Severity: wrong

An independent reviewer (a model) found it by reading. No release had it.

**Symptom.** `.import` of `name;cents, net` and `a;1,5` made a table of two columns, with `a;1` and `5`.

**Cause.** Only a header of one field was examined for other separators.

**Fix.** A header with a semicolon or a tab outside quotes is refused. Our own CSV quotes such fields, so it still loads.

**Test.** `TestTheShellImportsAllOfACSVFileOrNothing`.
