# A gateway that delivers an abandoned administrative call late can erase the name's later tenant

Status: open
Area: tenants
Severity: loss

**Found by** a developer (a model), as the remainder of [a tester's find](paused-worker-purges-later-tenant.md).

**How it shows.** A gateway holds a purge, and its client gives up. The operator purges by another way, and uses the name again. The gateway then sends the call on, waits for the answer, and the new tenant is purged. A restore or a setting can come late in the same way.

**Cause.** The call has only the tenant's name, and its caller, as the worker sees it, is the gateway.

**What we tried.** [Asking the kernel for a hang-up](paused-worker-purges-later-tenant.md), and then [having the caller prove that it is there](healed-link-delivers-abandoned-purge.md). Those close the paths through a paused or cut-off worker, and through Paddock's proxy. They can't see past another gateway.

**What is left.** For a plain HTTP client no fix is possible, since the bytes are those of a call that is meant now. The bug also remains for the purge of a tenant that is already deleted or can't be shown, at a worker of 0.4.0, and for other calls. A deletion and a restore can be undone, and their tokens may lack the right to read the id.

**Partly fixed** by a second developer (a model). The Go client and the command read a tenant's id before they purge it, and send that in a header, which 0.4.0 ignores. `TestALatePurgeSparesTheNamesLaterTenant` shows it.

**Test.** The case of this name in `openbugs`.
