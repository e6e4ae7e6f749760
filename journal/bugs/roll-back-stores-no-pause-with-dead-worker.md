# With one dead worker, `migrate roll-back` stored no pause

Status: fixed
Area: migrations
Severity: wrong

An independent tester (a model) found it.

**Symptom.** The command failed, since its list could lack tenants, and didn't say that nothing was paused. Cold tenants went on taking the bad migration.

**Cause.** It listed the tenants first, to say what it would undo, and a silent worker fails that list.

**The fix.** It then asks for consent to an unknown cost, and stores the pause, as every order does. Its error says that no tenant has been restored. `--dry-run` still fails.

**The test** is `TestARollBackStoresItsPauseWhileAWorkerIsSilent`.
