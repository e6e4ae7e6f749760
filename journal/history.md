# History

## The problem

A tenant can be forked or restored at any commit of the last 7 days. A busy one has 10,000 checkpoints in that time. The
head is rewritten at every takeover, so it can't list them. Two million cold tenants must lose their history without being
woken, and without anyone scanning them. And deleting is the one step that can't be undone: a `Publish` that failed may
still win, and a writer that has been replaced may still be running.

The options here were weighed on paper. The model test in `internal/worker/pages` checks the chosen ones, with lost and unheard
publishes, sweeps, and visits to random points of the past.

## Finding a checkpoint

1. **A list in the head.** 400 KB for a busy week.
2. **The files' names.** A listing also has the files of checkpoints that were never published, whose commits may never
   have happened.
3. **A list in chunks,** with the chunks listed in each checkpoint. It still grows with the retention.
4. **Links back at powers of two.** Chosen. Each checkpoint links to the one before, and to the latest whose number each
   power of two divides. After 300 checkpoints that is at most 9 links, and the manifest in the head stays under 100 bytes.
   A search only visits checkpoints that are later than its goal, so it never needs an expired one.

## Knowing what to delete

1. **A list of retired files in each checkpoint.** Expiry would have to read every checkpoint, and would still miss the
   files of failed uploads, which need a sweep of their own.
2. **Order.** Chosen. Files sort by when they were written, and each image is built on the one before. So a file that is
   older than the oldest retained checkpoint, and that this checkpoint doesn't use, is needed by nothing later. Expiry is
   one listing and one catalog, and the same step removes the leavings of failed uploads and replaced writers.

That rule holds only if no file ever comes back into use. The first plan for a restore was a record that points at the old
image, which costs nothing and would break it. A restore instead compares the page hashes in the two indexes, and writes
the pages that differ as an ordinary change. Undoing 11 changed rows in a tenant of 990 MB took 0.13 to 0.14 s in three
runs, the command's start included.

The new start of history goes into a head first, and files are deleted only once that head is settled (F4). For a cold
tenant the janitor publishes twice: the shorter history, and after deleting, when to come back. If it dies in between, the
tenant is still due.

## Mistakes

- A checkpoint's time was that of its last *change*. The model test found a txid from a second ago refused as expired: its
  record had only a receipt, so the checkpoint that held it looked old. Every record now moves the time.
- An import first settles a tombstone, so that the janitor can find its files if it dies, and then publishes the real head
  under the same lease. The real head had a fixed sequence number. When the tombstone's number changed, the two became
  equal, storage kept the tombstone, and the import reported success. A `Publish` that succeeds means "this or something
  later is settled", not "this is the head". The number is now derived from the tombstone's.
