# `template create` asked for `--has`, which it lacks

Status: fixed
Area: migrations
Severity: refusal

**Found by** an independent tester (a model), before the release.

**How it showed.** An export that had been edited in WAL mode was refused as a template, with advice that only an import can follow.

**Cause.** Templates share the import's check of a list that nobody vouches for, and had its message too.

**Fix.** The refusal stays, since each tenant of that template could take a migration twice. It now says to import the file, and to make the template from an export.

**Test.** `TestATemplateWithAnUnvouchedListIsToldWhatToDo` in `e2e`.
