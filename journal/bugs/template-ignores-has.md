# A template's `has` was accepted and ignored

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Every tenant of a template that was stored with `?has=0002_cents` ran that migration again.

**Cause.** The route shared an import's list of parameters, and used two of them.

**Fix.** It lists only those two. It also passes an empty `has`, which the released Go client always sends.

**Tests.** `TestEveryAdministrativeCallRefusesWhatItWouldIgnore`.
