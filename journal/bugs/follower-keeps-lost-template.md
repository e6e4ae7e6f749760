# A continuous backup never copied a template that was made again

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). After storage had gone back to a copy, the operator created a lost template again. None of its tenants could be restored, though every command called the backup sound.

**Cause** The follower knew templates by name alone. A run replaced them by name, which ruined the copies that it kept of the earlier one's tenants.

**Fix** Templates go by name and id. The earlier one stays in the index under both, so `export` and `restore` read either's tenants. A cluster's restore [renames the earlier one](restore-leaves-out-tenants-of-lost-template.md). A first attempt kept the earlier template and refused the later, which would have demanded a new place after an ordinary recovery.

**Test** `TestTheTenantsOfALostTemplateAndOfItsNamesakeAreAllKept` and `TestATenantIsNotRestoredOntoItsTemplatesNamesake`.
