# A write through a libSQL replica reports an error, and has committed

Status: client
Area: clients
Severity: wrong

- Symptom: A write through a libSQL replica fails with `Sync(`, and has committed
- Trigger: The sync after the write fails
- Remedy: Sync and look before you repeat it

The manual has long stated it. libSQL syncs after each write, and reports a failed sync as the write's error. An application that repeats the write applies it twice.

**Why it is open** The commit has been answered before the sync is sent, and the sync may fail on the network, where no server can help. To answer a failing sync with "nothing new" would hide the replica's own write from it.
The error begins with `Sync(`, so an application can tell, and should sync and look before it repeats the write.

**Checked** by a second developer (a model), on paper. To commit only when the sync arrives wouldn't help, since that sync's answer can be lost as well. Only the client can report the two apart.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
