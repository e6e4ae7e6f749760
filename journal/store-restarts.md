# A store that restarts takes only what it missed

## The problem

After every start, even one with a proof of its disk, a store went through both peers' heads and files, each peer went through its, and it read every file of its own.
So did one missed call, but for the reading. The cluster wasn't redundant meanwhile. At 20 million tenants in five groups a store has 80 million files and 15 TB, so that
was reasoned to take 8 hours for each zone of an upgrade.

## Options

1. **Digests of slots, or a Merkle tree.** Weighed on paper. Active tenants touch every slot within a minute, so the tree would have to be deep, and each write would update it.
2. **A queue of hints at the sender.** It has only what the sender knows that a peer missed. A crash of the sender loses that knowledge, unless each call is written down first.
3. **A numbered log of keys, and a cursor at each peer.** Chosen. It is one more small key in a write that is made anyway, and it needs to know nothing of who missed what.

A position names the start that wrote its entry, as a Raft entry names its term. So a cursor is checked against the log itself, and a peer that has gone back to a copy fails that check.
The model (`go run ./model -run changelog`) holds with no help from the proofs, and breaks under each of six shortcuts. A start with no proof still gives up its log and its cursors,
since its index may lack writes from the middle, and its packs may be from another moment.

Cursors must move while all is well, or a restart would replay the peer's whole uptime. They stay 3 to 6 s behind. At the end of the log a store would race the calls that are on their way to it:
it would fetch files twice, and refuse claims whose promises it had just read.

The log begins at level 4. On the way up from 0.5.0 it would be of no use: the store that restarts has no cursors, and peers of that release go through all its data anyway.

## The files

A proof is about the index. An earlier bug was a store that had lost its packs and counted at once, which reading all files had cured. The index now says how long each pack must be,
and a start looks at those lengths: one `stat` for each 256 MiB. Below level 4 it gets them from a scan of its index. What was in doubt at a stop stays in doubt, and the slow scrub goes on where it was.

A store of up to 256 MiB still reads everything first, since that takes a moment. A larger one counts while damage inside a pack may be undiscovered, as it always did between two scrubs.

A review found two ways in which a cursor moved past something that the store lacked: [a returned head](bugs/returned-head-is-passed-over.md), and [a file with no sound copy](bugs/restored-packs-never-reach-a-peer.md).
The model has neither pages nor damage. The full pass at each restart had hidden the second.

## Figures

`go test ./internal/store -run xxx -bench Restart -benchtime Nx`: three stores in one process, with N heads and N files, of which one in 64 has any bytes. So the reading of files is left out, even at level 3.
The store has missed 1,000 tenants. The time is until all three count again, for three restarts in a row, on 20 cores with a load average of 60 to 130.

| N | Level 3, full passes | Level 4 |
|---|---|---|
| 100,000 | 4.1, 1.9, 4.6 s | 1.3, 1.8, 1.1 s |
| 1,000,000 | 80, 71, 33 s | 0.9, 0.5, 0.6 s |

## What is left

- The roll from 0.5.0 itself still takes full passes, though it no longer reads the files. At the rates above, 80 million files would take over half an hour for each zone.
- A store of six leaves no ticket, so after a reboot it compares and reads everything.
- Each store still scans its whole index of files every 20 minutes, for old marks and empty packs, and once after a start. Nothing waits for that.
