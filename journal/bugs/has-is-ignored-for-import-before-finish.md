# `add --has` succeeded, and ran those very migrations again

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** It hit an import from before `upgrade finish`, and tenants that a tool had migrated after they were made of a template, or imported with `--has none`.

**Cause.** The [first fix](unread-tools-table-reruns-migrations.md) applied `--has` only to tenants that it doubted anyway, exempted all of templates, and said nothing if that left nobody.

**Fix.** With `--has NAME` on a first `add`, every tenant with tables is in doubt, and is covered or held. A template's tenant is exempt only until it writes. A `--has NAME` that covers nobody is refused. A tenant's own earlier `--has` still outranks the group's, since that is how an operator names the exceptions.

**Tests.** `TestHasSpeaksOnlyForTheTenantsThatItWasSeenToCover`.
