# An import dropped `"concurrent": false`

Status: fixed
Area: imports
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A tenant that was imported with that limit took its group's concurrent transactions.

**Cause.** The other two calls that take limits turn a `false` into `not_concurrent`, and this one didn't.

**Fix.** It does too. It also refuses text after the JSON.

**Tests.** `TestAnImportCanSwitchConcurrencyOff`.
