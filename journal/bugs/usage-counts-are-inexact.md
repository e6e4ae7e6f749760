# The manual misdescribed how exact the counts of usage are

Status: fixed
Area: operations
Severity: minor

**Found by** developers (models), who had listed the counts as inexact. The manual also said that a listing's totals can fall, which [no longer happens](listing-usage-falls.md).

Only the manual changed: each count was looked at, and stays as it is.

| What is inexact | Why it stays |
|---|---|
| A crash loses up to 15 minutes | To lose none, each read would need an fsync. The error favours the tenant |
| A request that is sent again counts again in `requests` and `bytes` | The writer did read and answer it again. SQL that has a receipt doesn't run twice, so its rows count once |
| `cpu_us` is too high on an overloaded machine | Go has no clock of a goroutine's CPU, and [pinning it to a thread](../usage.md) would slow every commit |
| `rows_read` counts the rows returned | SQLite doesn't count the rows that it reads |

**A wrong guess.** Usage is stored with checkpoints, so it seemed that a tenant which only reads would never be billed while it stayed open. But reads make a checkpoint due too.
`TestTheUsageOfATenantThatOnlyReadsIsStoredWhileItStaysOpen` in `e2e` now holds that.
