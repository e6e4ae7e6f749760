# Temporary files, echoed stamps and mixed-up clusters

By an independent tester (a model), on the real program. It found four bugs:

- A `COMMIT` got `SQLITE_IOERR` and was applied, when closing a temporary table's journal hung or failed.
- One node on another cluster's directory stopped healthy nodes of both, if they shared a secret. A worker could join the other cluster, and write there.
- A hung read of a temporary file was never noticed. It held a tenant's write turn, or a worker's large requests.
- A worker's directory that had run in another cluster kept that cluster's workers in its view.

## What held

| Tried | Count |
|---|---|
| Random sorts, temporary tables, savepoints, failing statements and `VACUUM`, with writes of megabytes, against SQLite 3.40. Pages had 512 to 65,536 bytes, in each vacuum mode | 6,485 statements; 70 exports were equal |
| Sorts and indexes over 150,000 rows, with mixed types and collations | 66 |
| Transactions of 6 MB with a temporary table and a savepoint, with a checker, through kills, stops, pauses, moves, hung disks and failed or short calls on files | 1,568 commits, 1,537 reads, 38 faults |
| Imports whose file left the page cache, or whose reads were short, false or failed | 13 were equal; 5 failed and left nothing to export |
| Temporary space is given back after a limit, an error, a hang-up or a cut cursor | 10 kinds, 3 times each |
| A gateway that echoes stamps and drops answers, with a JavaScript client whose clock jumps, and the shell | 288 calls and 80 writes; none applied twice |
| Stores' or coordinators' directories swapped between clusters with different secrets | One run each; all well once put right |

## Leads

- A gateway that adds its echo to a real `Paddock-Stamp` [broke the JavaScript client's clock](../bugs/joined-stamps-break-js-clock.md). One that replaces the header keeps a fast clock from being corrected.
- A failed read of an import's temporary file gives `OUTCOME_UNKNOWN`, though nothing was created.
- Read, not run: `readCached` isn't given up on, though noting the time of a read may wait for a hung disk.
- Not tried: a cluster cloned from copies of all disks beside its original, hung reads of the index of keys, a real device whose reads hang, and the proxy behind an echoing gateway.
