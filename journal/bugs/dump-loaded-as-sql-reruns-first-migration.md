# A tenant that was loaded with SQL takes first migrations that it has already

Status: open
Area: migrations
Severity: loss

**Found by** a developer (a model), by reading.

**How it showed.** A first `add` with no `--has` turns its 700 cents into 70,000, unless it has a table like a tool's list. So it does for an import from before level 3, and for a tenant that another tool migrated after its own `--has none`.

**Cause.** Its progress is the same as that of a tenant which made its own tables, and lacks the migrations.

**Why it is open.** `add --has NAME` now covers or holds such tenants, unless they have a `--has` of their own. Doubting tables that no write has made was tried, and dropped: it held what an undelete makes of a template's unused tenant. Doubting every tenant with tables would close it, but would refuse the first deploy of everyone who made tables with SQL, which 0.4.0 allows. See [first migrations](../first-migrations.md).

**Tests.** Its case in `openbugs`.
