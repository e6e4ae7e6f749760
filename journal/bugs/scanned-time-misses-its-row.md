# A time that `database/sql` scanned into a string no longer found its row

Status: open

**Found by** an independent tester (a model).

**How it showed.** Insert 20 `time.Time` values, 250 ms apart, into a TEXT column `at`. Scan the first into a string: the stored
`2026-03-01T12:00:00.000000000-00:00` comes as `2026-03-01T12:00:00Z`. `UPDATE … WHERE at = ?` with that string finds no row. Paging with
`WHERE at > ? ORDER BY at LIMIT 1` sees 5 of the 20 rows, with no error. With 0.2.0's client, whose manual said that such text is unchanged, all of it is right.

**Cause.** [The new spelling of times](go-times.md). The driver returns a `time.Time` for it, and package `sql` respells that for a string. The client's manual
says so, but the changelog's upgrade steps don't, and the conversion that they ask for brings old rows into the same state.

The expected failure [`scanned_time_misses_its_row.py`](../../openbugs/cases/scanned_time_misses_its_row.py) shows it.
