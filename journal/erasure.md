# Erasing what is deleted

## The problem

The manual said that a deleted tenant leaves storage within seconds. A search of the stores' directories found its text in
`index/*.log` ten minutes later. A second search, of a tenant made from an emptied tenant's export, found the first
tenant's rows. The cause is the same each time: a layer marks bytes as free, and leaves them where they are. So we went
through every place where a tenant's bytes come to rest.

| Place | What stayed | Now |
|---|---|---|
| A store's index | Files of up to 16 KiB, in Pebble's log, its recycled logs and its tables | No file's bytes enter the index |
| A store's packs | Holes that a restart forgot, and files that a crash left unlisted, if under 1 MiB in a pack | The index lists both, until they are erased |
| Storage | An upload that landed after the janitor's listing | The janitor looks again after 30 s |
| A bucket with versioning | Every file, for good, behind a delete marker | Its versions are deleted |
| A worker's log | Everything, while the log was quiet: nothing left its segment, and spares weren't overwritten | Segments end by age too, quiet replicas move on, and spares are zeroed |
| A worker's disk cache and spill file | Freed slots, and the end of a slot that a shorter chunk had taken | Erased every ten minutes, and covered |
| Exports, forks and templates | Free pages, free space in pages, the ends of overflow chains | Zeroed while they are copied |
| Templates | Words in FTS5 segments, and keys in `sqlite_stat4` | Rebuilt and dropped |

## The stores

1. **Flush and compact after a deletion.** A flush leaves the old log as a spare, and a compaction rewrites megabytes of
   other tenants' files for each deletion. Weighed on paper.
2. **A key for each tenant, destroyed with it.** The keys would need a store that can erase, which is the same problem, and
   every read would decrypt. On paper.
3. **All files in packs.** Chosen. It removes a case from the code. A small file now costs the pack's fsync, and a whole
   block of 4 KiB: [store-files.md](store-files.md) measured 837 against 1,557 µs of CPU on three stores.

The holes that are still to be made were a queue in memory. They are now keys, written in the batch that deletes the file.
Since keys sort by pack and offset, neighbours become one hole.

## The log

Erasing a dropped replica's entries in place would be prompt, but a torn write there would hide the rest of a live
segment. Zeroing every released segment would double what a busy log writes. So only a quiet log pays: a spare is zeroed once
it has waited two minutes, and a busy log overwrites it sooner. The longest path is 5 minutes in the current segment, 30 until the
live entries around it have moved, 3 as a spare, and 6 at the unused end of a reused segment. Live entries first moved after 5 to 10 minutes. Once checkpoints
came every 10, that would have copied two fifths of all records, so it is now 15 to 30.

On a development cluster with one quiet tenant beside the deleted one, its text had left the stores and the disk cache at the first search,
after a minute, and all three logs after 11 minutes.

## Copies

1. **`secure_delete`.** It makes every delete's record larger, and does nothing for imported files or for what is stored already.
2. **`VACUUM` of the copy.** It needs room and time for a second copy before an export's first byte, and may renumber rowids.
3. **Zero what no cell uses, while copying.** Chosen. A page is changed only if its cells, free blocks and fragments add up to
   its size. An overflow page doesn't say how much of it is used, so the scrubber runs ahead to the cell that owns it.

A wrong guess: that free space was all. FTS5 keeps a deleted row's words until a merge, where any `SELECT` on its shadow table
finds them. That is content, so forks and exports keep it. A template is for other people, so it is rebuilt there.

## Versioned buckets

On SeaweedFS with versioning on, a deleted file stayed as a version. Refusing such buckets would have stopped running clusters. A reply
to a deletion says whether it left a marker, so an ordinary bucket pays no extra call, and needs no extra right.
