# A continuous backup missed files of the audit log if an hour had as many as before

Status: fixed
Area: backups
Severity: minor

**Found by** an independent tester (a model), by reading.

**How it showed.** Storage went back, and an hour then grew to just the number of files that the place had. The new ones weren't copied.

**Cause.** Only the counts were compared.

**Fix.** The follower compares a hash of the names. After its start it has none, and reading every bundle of 400 days would take millions of requests. So it then compares the counts, and looks for each hour's latest file, which costs about one request for each hour.

**Test.** `TestAnHourIsCopiedAgainIfItHasOtherFilesThoughAsMany`.
