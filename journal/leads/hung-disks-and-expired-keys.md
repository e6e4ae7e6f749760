# Recorded histories on real disks, without coordinators, and past the keys' expiry

An independent tester (a model) extended [an earlier load and checker](histories-with-operators.md). Seven runs, with about 56,000 acknowledged writes, 29,000 reads and 240 faults, had no lost, doubled or stale commit.
The checker caught a write that was sent twice with no key, and a lost write and a stale read that were planted in the record. At first it wrongly held a repeat's `Paddock-Txid` to the time of the repeat. That spoilt two runs' check of txids, and one of them was checked again.

Five bugs came from reading and from single trials. None loses data: [hung reads](../bugs/hung-reads-keep-tenants-down.md), [a blocked standard error](../bugs/blocked-stderr-stops-failover.md),
[a revoked token](../bugs/hung-disk-keeps-revoked-token.md), [large requests](../bugs/hung-disk-holds-large-requests.md) and [workers that stay drained](../bugs/restarted-workers-stay-drained.md).

## What held

| Tried | Result |
|---|---|
| Five of those runs gave each node ext4 on a loop device. It was frozen, took no writes, failed writes for a moment, was shut down beneath the node, or lost all that wasn't synced. One node's at a time, or up to all | Nothing was lost. One request took 10.7 s, with several disks hung and the cores overloaded |
| Four had all three coordinators down, paused or wiped while workers and stores failed. One of them had 14 workers, and one had one standby and a mock of S3 | Nothing was lost. In the two with one other fault at a time, no healthy worker refused a request |
| Among the other faults: 21 migrations, 32 backups, a restored cluster, and about 1,000 restores | All agreed with the history |
| 8,858 keys over 17 minutes, with kills, stops, moves and sleeps: single requests, cursors, COMMITs, keyed transactions and answers of 250 KB | Of 14,011 resends, 2,078 got `KEY_EXPIRED`, and the rest their first answer. None expired early, came back or ran twice |
| A build with faults, with all clocks moved on by up to 80 hours | No plain key ran again before 27 hours, and no stamped one ever did |
| One store's disk frozen for 100 s, under large writes, sleeps, creates and exports | 2,073 calls, with no error and no wait over 1 s |

## Leads

- A worker on an emptied directory, with the coordinators down, served SQL and stood by, but failed `/readyz` throughout. It has no list of the nodes, and docs/reference/api.md says that such a worker isn't ready.
- Untried: torn sectors, a real device whose reads hang, hung disks with thousands of tenants or while a group is added, a worker's new address without coordinators, and the proxy and the clients at a key's expiry.
