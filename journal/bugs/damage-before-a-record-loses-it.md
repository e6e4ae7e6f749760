# Damage earlier in a segment loses sound records that a takeover had counted

Status: open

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

**Fixed in part.** A start now reads a segment whose header is damaged, so the third form is gone (`TestADamagedHeaderHidesNoEntry`). The others need damage on both standbys, and the writer's death, within one pass of the scrub.

**Ideas, weighed and not built.**

- Look past a bad entry by its length. A start can't tell damage from a write that a power cut tore. After a tear, a later record that was never acknowledged would become the replica's end, and
  `Recovery` keeps only the chain that leads back from there, so it would drop the acknowledged records before the gap. That would turn an ordinary power cut into a loss. `Recovery` must first learn to prefer an unbroken chain, and the simulation to tear writes.
- Search byte by byte for the next entry. Every segment's unused tail looks like damage, and a tenant's own bytes could pass for an entry.
- Have T4 read back all of the segment before the adopted records, since a restart needs that too. This looks soundest. It reads up to the whole log in a failover, so it needs a memory of what was read lately, and a measurement.
