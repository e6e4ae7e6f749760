# A cluster's restore leaves out the tenants of a lost template whose name was used again

Status: open
Area: backups
Severity: refusal

**Found** by a developer (a model), as what [another fix](follower-keeps-lost-template.md) left. Another showed it.

**How it shows** Storage goes back to a copy from before a template and its tenant, and the template is created again. The backup still exports that tenant, but `restore-cluster` fails on it, and says how to bring it back by itself.

**Cause** The backup has both templates, and a cluster can have only one of a name. No fix was tried. The restore could copy such tenants whole, as `backup restore` does.

**Test** The expected failure [`restore_leaves_out_tenants_of_lost_template.py`](../../openbugs/cases/restore_leaves_out_tenants_of_lost_template.py) shows it.
