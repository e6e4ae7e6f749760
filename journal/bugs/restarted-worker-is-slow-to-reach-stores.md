# A worker that restarts with its stores can be slow to reach them

Status: open
Area: cluster
Severity: outage

`TestEveryReaderGetsTheRowsWrittenWhileTheLevelRose` and `TestAnOldCopyOfALaterGroupOfStoresServesNothing` each failed once with 503, because a worker "hasn't reached storage since it started".
In [the first case](../test-suite.md#on-two-cores), all its stores had been serving for over 3 s. It isn't traced. The worker's first read may have been waiting for its timeout of 5 s.

No test shows it at will.
