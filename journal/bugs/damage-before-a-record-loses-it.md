# Damage earlier in a segment loses sound records that a takeover had counted

Status: fixed
Area: replication
Severity: loss

**Found by** an independent tester (a model), trying the [fix for unread logs](takeover-trusts-unread-log.md).

**How it shows.**

1. Start three workers with `--balance=false`. Write a row to one tenant, and put it to sleep. Then commit 20 rows to another, on the same writer.
2. On one standby, flip a bit in the sleeping tenant's entry, which nobody needs. The status says `redundant`. Do the same on the other, before a scrub comes by.
3. Kill the writer. The failover serves all 20 rows.
4. Kill and restart both standbys, and start the old writer, whose disk is whole.

The tenant answers 200 with "no such table", at txid 0. Nothing waits, and nobody accepted a loss. With one damaged standby, all rows stay.

| Form | Outcome | In release 0.2.0 |
|---|---|---|
| As above | Lost silently | The same |
| No kill in step 4, and `--storage-delay 100ms` | The scrubs end both standbys at about the same time. Lost silently. With quick storage the rows stayed | Kept, since they ran on |
| The segment's first byte is flipped instead, 25 s apart | No scrub reads a header, so the status stays well. The tenant waits, and `accept-loss` leaves no table | Not tried |

**Cause.** A start stops reading a segment at a bad header or its first bad entry, so up to 16 MiB of sound entries go with it. T4 reads back only the tenant's own records.
So it counts copies that a restart won't find, and the new head frees the sound one. The scrub exits for damage that has harmed nothing yet, and saves nothing first.
A log that is cut within a series' life looks like a power cut's, so both members count as empty and not as lost.

The model can't show it: there a log rots as a whole, and a read-back always notices.

**Fix.** A start now finds every sound entry, and knows when one is missing.

- Each write begins with a *beacon* of 28 bytes, which says where the write before it ended. A write starts only once that one is on disk. So bad bytes before a beacon are damage, and those after
  the last one may be a tear, at which a start stops as before. A missing file, a short one and a bad sector count as damage too.
- Within damage a start searches byte by byte. Checksums and beacons take in a key, made from the directory's identity, so a tenant's own bytes can't pass for an entry.
- A replica says what damage has taken from it. If one of its entries follows the last damage, it knows its true end, and otherwise it may have had any. T2 counts it as lost unless another member's log reaches that far.
  After damage, a replica that is missing altogether is lost, unless its series began later. A replica's marks carry all this on, once the damage has left the log.
- Before the scrub or a failed read ends the process, the worker writes down where each replica ends. So damage that hit no needed entry costs nothing, even on all three members at once.
- The scrub notices a segment that was deleted or replaced, and the worker puts it back from its open file before it exits. To exit without that would have turned one `find -name '*.log' -delete` on three machines into a loss.

In the model, `worker/ok/damaged-logs` holds with two damaged logs, and `worker/naive/T2c-damaged-is-empty` loses a commit in 13 steps. The simulation now damages two members' logs as well as emptying them.

**Cost.** The log's format is version 2, and each fsync writes 28 bytes more. If two members are damaged and die before a scrub comes by, a tenant that was idle since before both damages waits, though it has most likely lost nothing.

**What it can't tell.** Damage to a log's very last write, if the worker dies before a scrub, still looks like a power cut. An idle log writes every 10 s. That is [the limit for recent copies](../old-disks.md).
Segments of version 1 have no beacons, so damage in one hides the rest of it until the first checkpoints after the upgrade.

**Wrong guesses.**

- To look past a bad entry by its length alone. After a tear, a later record that was never acknowledged would become the replica's end. `Recovery` now also prefers the unbroken chain from the checkpoint.
- To have T4 read all of a segment before the adopted records. It would read up to the whole log in a failover, and a start would still lose what is sound.
- That no series can be trusted while damage is in the log. A later power cut then made tenants wait that had lost nothing, in 3 of 100,000 seeds, such as 42724.
- That a beacon may bring any key. The test of forged entries then had its own beacon believed. Only a segment's first may, where no tenant's bytes ever lie.

**Tests.** `TestDamagedLogsLoseNoSoundRecord` in `e2e`; `wal/replay_test.go` and `protocol/recovery_test.go` in `worker/replication`. `TestDamageHidesOnlyTheRestOfItsSegment` required the bug, and
`TestDamageHidesNoSoundEntryAndIsReported` replaces it. `TestATornWriteLosesNothingAcknowledged` now tears one write at a time, as a power cut does, and also requires that no tear is taken for damage.
