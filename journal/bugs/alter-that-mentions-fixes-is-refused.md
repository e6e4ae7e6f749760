# An `ALTER TABLE` that only mentions the table of fixes is refused

Status: fixed
Area: sql
Severity: refusal

**How it showed.** With a tenant's token, `ALTER TABLE t ADD libsql_fixes_seen` got `SQLITE_AUTH`. So did any `ALTER TABLE` with `libsql_fixes` or `_cf_PADDOCK_fixes` anywhere in its text.

**Cause.** An application must not rename a table to either name, or it could [invent a fix's key](application-invents-fix-keys.md). SQLite doesn't tell the authorizer a table's new name, so `admitFixes` searched the whole statement.

**Fix.** It looks only at the name after `RENAME TO`. `TestAnAlterTableMayMentionTheTableOfFixes` shows it.
