# Testers' finds since 0.6.0

Independent testers (models) each had one part for 20 to 60 minutes. They had the code and the promises, but not the developers' logs. Each find repeated on the real programs, and is in [the bugs' files](bugs/README.md). The severities are model-labelled, and one bug was found by three testers.

## In release 0.6.0

Before these, other testers had shown 123 cases. Three more then found 20 bugs, which are all fixed: 13 in the clients, 5 in the operator's tools, and 2 beside a recorded history.

## In the fixes

The rows are in the order of their runs. A dash means that we kept no count.

| Part | Finds | Loss or wrong answer | Access or leak | Stall or refusal | Caused by our own fixes |
|---|---|---|---|---|---|
| The SQLite library | 7 | – | – | – | 3 |
| Migrations, dumps and triggers | 7 | – | – | – | 3 |
| Holds, tags and prunes | 12 | – | – | – | 3 |
| Clients, the library's helpers and access | 8 | 5 | 2 | 1 | 4 |
| A recorded history, with rolls | 5 | 2 | 0 | 3 | 3 |
| Master keys, backups and stores | 10 | 6 | 0 | 4 | 1 |
| Migrations, triggers and turns, again | 10 | 3 | 1 | 6 | 6 |
| Memory, and the library again | 4 | 0 | 1 | 3 | 2 |
| Holds, tags, prunes and keys, again | 15 | 8 | 3 | 4 | 8 |
| Schemas' memory and admission, with a recorded history | 5 | 0 | 1 | 4 | 4 |
| Frameworks' lists, by a developer who hadn't written them | 7 | 3 | 0 | 4 | 4 |
| The request's path, with a recorded history and rolls | 4 | 0 | 0 | 4 | 4 |
| Holds, tags and prunes, a third time | 5 | 3 | 2 | 0 | 3 |
| **All** | **99** | | | | **48** |

## What held

Four recorded histories had about 5 million operations, and none lost, doubled or split a commit, or read a stale one. They ran under kills, pauses, partitions, wiped and full disks, and 80 real power cuts.
Five rolls went from the real 0.6.0 forward, back and forward again, and finished the upgrade. The last history ran on 9cf344e9.

The histories of the fixes left out S3, `accept-loss --stores` and failed fsyncs, and had at most 2 ms between zones. Admission under overload had the least testing.

## What the counts say

- **The library's fell** once its fixes went into the library itself, and no longer into the manual's helpers. The last tester found nothing there, but tried only Python's.
- **Those of holds, tags and prunes didn't fall.** They were 12, 15, and 5 in a third of the time. Nearly all need storage to go back or be damaged. The backup must then tell a tag that was given up from one that was lost, and each fix added one more source for that answer: waivers, fates, marks and workers' memories.
  That design should change. A simpler rule would keep every copy of a tag until its own end, unless the operator names it to the backup.
- **A guard that guessed bred the most refusals.** [It went by parts of tables' names](bugs/ordinary-table-stops-migrations-and-writes.md), and now goes by [a list of real ones](framework-lists.md).
- **Two fixes were undone,** since what they bred was worse: those of [the paused standby](bugs/paused-standby-holds-writes-for-a-second.md) and of [the slow import](bugs/slow-import-refuses-other-tenants-answers.md).
