# The last fixes before a release

An independent tester (a model) read every line that they changed in a test, and tried to break them on the real program. The verdicts are with each bug.
It found [a restore that a pause left unheld](../bugs/paused-snapshot-is-not-held.md), migrations whose times were misordered, and [gaps in the verifier](../bugs/txid-names-unseen-commit.md#tests).

## What held

| Tried | Result |
|---|---|
| 4,560 random pairs of overlapping transactions against plain SQLite, with views, triggers, upserts, savepoints and FTS5 | Seven differed, each by the values of ids, which may have gaps |
| 64 migrations that were added during 120 moves and 18 kills, stops, pauses and cuts | None of 31,648 reads saw a schema older than the last one that was reported done |
| Three kinds of dump, each sent in eight ways, through moves, sleeps and resends | No row was loaded |
| 14 pastes at the prompt: long, during a statement, with errors, and interrupted | Nothing ran that was cut or altered |
| The scripts of seven fixed bugs of transactions, dumps, rollouts, backups and the retention | All are right |

## Leads

- **Ctrl-C waits behind a paste** of over 4 KB that came while a statement ran, so it doesn't interrupt that statement.
- A restore's receipt after its point has expired was only read, since only a worker's own resend reaches it.
