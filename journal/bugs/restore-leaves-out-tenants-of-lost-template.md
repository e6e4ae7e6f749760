# A cluster's restore leaves out the tenants of a lost template whose name was used again

Status: fixed
Area: backups
Severity: refusal

**Found** by a developer (a model), as what [another fix](follower-keeps-lost-template.md) left. Another showed it.

**How it shows** Storage goes back to a copy from before a template and its tenant, and the template is created again. The backup still exports that tenant, but `restore-cluster` fails on it, and says how to bring it back by itself.

**Cause** The backup has both templates, and a cluster can have only one of a name.

**Fix** The restore gives the earlier template a name of its own, which is its old name and 16 digits of its id, and puts that name in its tenants' heads. Nothing else of a tenant names its template. `template list` shows both.
The restore's look for damage in a backup by 0.4.0 also went by the template's name alone, and now goes by its id too.

**Rejected** Copying such tenants whole would cost their history and their ids.

**Test** `TestTheTenantsOfALostTemplateAndOfItsNamesakeAreAllKept`. By hand, such a restored tenant was also read, written, forked and backed up again.
