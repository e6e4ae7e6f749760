# Branches of logs, evictions, and the last changes

An independent tester (a model) read these changes, and tried to break them on the real program. It found why [rival undeletes fail](../bugs/rival-undeletes-undo-each-other.md).

## What held

| Tried | Result |
|---|---|
| 82 restarts of all three workers, each on its own directory, a copy, a copy of a copy or a directory that it had run on before. Mostly one member had missed the last commits. Copies were at least 6 s old | None of 682 reads that were served lacked an acknowledged commit. 1,090 were refused or not answered in time, and a waiting tenant resumed 252 times. Whether each wait was needed wasn't judged |
| A machine with two of six workers was cut off 6 times, behind the proxy | None of 16,757 writes was lost or doubled. The five cuts whose figures we read gave no error, and no wait over 2.4 s |
| Two of six workers limped, and then a third crawled, all by signals. One run | The crawler took a limper's place within 10 s. 16,500 writes, with no error and no wait over 0.8 s |
| 480 transactions of 60 tenants that rolled themselves back, each resent with its key | Each got its first answer, and none kept a row or refused another |
| The script of [the starved long statement](../bugs/own-queries-starve-long-statement.md), once, on shared cores | Its statement of 1 s took 19 s |

## Leads

- **A healthy worker called itself slow**, for its round trips, 3 s after two of its five peers did. Only the limit on evictions kept it at work. It was seen once, on shared cores.
- **A day's counter is padded in a name, but not in diesel's row.** So `2027-01-01-3` compares as earlier than the row `202701012`. By reading, that can only hold a tenant needlessly.
- Not run: the order of migrations, cursors' larger parts on a slow link, and `accept-loss` between two swaps of directories.
