# A time that `database/sql` scanned into a string no longer found its row

Status: fixed
Area: clients
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** Insert 20 `time.Time` values, 250 ms apart, into a TEXT column `at`. Scan the first into a string: the stored
`2026-03-01T12:00:00.000000000-00:00` comes as `2026-03-01T12:00:00Z`. `UPDATE … WHERE at = ?` with that string finds no row. Paging with
`WHERE at > ? ORDER BY at LIMIT 1` sees 5 of the 20 rows, with no error. With 0.2.0's client, whose manual said that such text is unchanged, all of it is right.

**Cause.** [The new spelling of times](go-times.md). The driver returns a `time.Time` for it, and package `sql` respells that for a string. The client's manual
and the changelog say so. The conversion that they ask for brings old rows into the same state.

**Fixed for programs that Go 1.27 builds.** Its package `sql` shows a driver the destination (`driver.RowsColumnScanner`). A string or bytes, nullable or not, now get the stored text, and all else what it got before.
That also mends a `DATETIME` column that SQLite's own `CURRENT_TIMESTAMP` filled, which 0.2.0 respelled too. `TestATimeThatIsScannedAsTextIsTheStoredText` shows it, and CI runs it with Go 1.27.

**Go 1.26.** There a driver hands over a value before the destination is known. Package `sql` puts only a time into a `time.Time`, and spells a time for a `string` as `time.RFC3339Nano`.
No type of the driver's own reaches both. So the stored text would have to be that spelling, and in UTC that can't sort: `12:00:00Z` comes after `12:00:00.5Z`. Each way round gives up more:

| Way | What breaks |
|---|---|
| Store a zone of `+00:01`, whose sign does sort before the digits | For a minute a day, the text and the scanned time have another date |
| Return the time in a zone of one second, which is spelled `+00:00` and would sort | The text is a second off, for SQLite and every other reader |
| Return a type of the driver's own that converts to `time.Time` | Tried on package `sql` of 1.26. It reaches a `time.Time`, and a `string` gets an error and no wrong text. But so does a program that only prints it, and an `any` or a `Scanner` gets a type that it doesn't know |
| Return a string, unless the column is declared for times | No `time.Time` comes back from `max(at)`, or from any `STRICT` table, as it did in 0.2.0. A `DATETIME` column keeps the bug |
| Respell string arguments that look like times | Programs that never used a `time.Time` miss the rows that they have, and other clients read altered text |
| Respell only strings that this client has lately scanned | The same, but now and then. A key that has been through another process still misses |
| Go back to 0.2.0's spelling | Every program's ranges are wrong: `at >= midnight` lacks the day's first second |

The client's own `Row.Scan` sees the destination, and gives the stored text with any Go.

**Fix for Go 1.26: the third way.** A time whose stored text differs from package `sql`'s spelling is handed over as `client.TimeNotText`. It reaches a `time.Time`, a pointer to one and both nullable types.
A string or bytes get an error that names the type. It prints, marshals and goes back as an argument like a time, which takes away most of the harm to an `any`. An error was first judged worse than the bug, which was wrong:
the error shows at the first scan, and the bug showed as rows that were missing.

**Cost.** With Go 1.26, a program's own `Scanner` gets a type that it doesn't know, and so does a library that scans through one. Most then return an error. One that drops a failed type assertion, as in
`t.Time, t.Valid = v.(time.Time)`, reads a NULL, as it does with any driver that returns text. The changelog tells such programs to build with Go 1.27.

**Why the spelling stays.** The old bug was worse. It struck the plainest use, a `time.Time` both ways: an entry that a job books a moment after midnight fell into the day before.
Raising `go.mod` to 1.27 would end both, but Paddock must build with Go 1.26 and no download.

**Test.** `TestATimeIsNeverScannedAsOtherText` in `client`, with either Go. `TestSQLDriver` accepted the respelled text, and now requires an error. An independent tester (a model) judged that stricter than before.
