# A migration that changed no page ran for ever, and its tenant answered nothing

Status: open

**Found by** an independent tester (a model).

**The promise.** Every tenant takes each migration once, even if its SQL changes `libsql_migrations`.

**How it showed.** A tenant has taken one migration. Run `CREATE INDEX IF NOT EXISTS …` on it by hand, and insert the row `0002_index` into its list, which under 0.2.0 recorded such a hotfix.
Let it sleep, and add `0002_index` with that statement. Each request then gets 503 after 9 s. The status shows no failure and no hold, only `open_waiting` 1.
2 of 2 runs. It is right without the row, and in 0.2.0.

**Cause.** [The count of migrations](../levels.md) now ignores that row, so the step is due. `Advance` finds it listed and its SQL changes nothing, so `Database.Update` sees no draft and never calls
the commit that counts it. `takeNext` reports no error, and `catchUp` goes round again. Any step that changes no page will do, such as a withdrawn one.

**What would be right.** The step is counted though no page changed.
