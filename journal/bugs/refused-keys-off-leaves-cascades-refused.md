# A refused `foreign_keys=OFF` leaves its tenant refusing cascades

Status: fixed
Area: sql
Severity: outage

**Found by** an independent tester (a model). 0.4.0 doesn't have it.

**How it shows.** With a tenant's token, a program sends `PRAGMA foreign_keys=OFF` alone. That is refused, so the program stops, and never sends `ON`. Every cascading `DELETE` with such a token then fails, until somebody sends `ON` alone. In the shell that takes the admin token.

**Cause.** The refusal [leaves a note](../keys-off.md) on purpose.

**What was tried.** Our first refusal left none. A program that ignored the error then deleted its child rows, which is worse. Paddock can't tell the two programs apart.

**Partly fixed** by a second developer (a model). The note now binds only the tenant's own tokens, so applications with a named token or the admin token go on.
And it ends when the tool follows the error's advice, and finishes with a named token. `TestARefusedSwitchBindsOnlyTheTenantsOwnTokens` shows both.

**What was left.** A tenant's tokens have no id, so the application's `DELETE` is that of a tool that has carried on. A note that ends after some minutes would shorten the outage, but let a slow tool lose rows that 0.4.0 kept.

**Fix** A refusal leaves nothing behind. A program that ignores it can cascade, but it has had an error: see [the rule](../pragmas.md). `TestNoSwitchOutlastsItsRequest` shows it.
