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

**Ideas, not tried.** Have a start look past damage, since each entry's checksum covers its offset. At least, take sound entries after damage as a sign that the log is lost. Scrub the header too.
