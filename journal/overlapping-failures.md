# Serving when failures overlap

**The proofs (P1 to P8) are built,** and [the protocol](../docs/internals/protocol.md#restarts) has them as they are in force. Their sections here give them as they were first modelled, and [what building them changed](#building-the-proofs).
[Six voters](six-voters.md) (V) are built too. **The workers' rules for power cuts (W) were built in [another form](three-disks.md).**
Their section here has the first proposal, with its own numbers for the rules. At d6901765, `go run ./model -run ^proposed` checks it, and `-trace` prints each counterexample in full.

## The problem

A restarted node may be on [an old disk](old-disks.md), so it counts for nothing until all its peers answer (T2, S2). In a large fleet some node is always away.
An independent tester (a model) ran 18 workers in three zones:

| What happens | In 0.3.0 | Rules that end it |
|---|---|---|
| One worker hangs, and another restarts | 4% of tenants wait without end | P1 to P3 |
| A store restarts while another is down | Nothing opens or fails over | P4 to P8 |
| A power cut, after which one worker stays away | 19% wait for the operator | W1 to W4 |
| The same with one store | All do | V1 to V5 |

Safety doesn't give way: one old, empty or damaged disk beside any number of crashes must still lose nothing.

Each proof has a model of its own, whose invariant the models of the lease and of the group then take as given. They take it generously: whatever could rightly be proved, is.

## A worker proves its replicas whole

A replica is *whole* if it has all that it ever acknowledged. A *witness* is a page of memory that outlives the process but not the boot, such as a mapped file in `/run`.

- **P1.** After each fsync, and before anything relies on it, the worker writes its start's id and the log's offset to the witness. That covers an acknowledgement, the writer's own
  part in C3, and both halves of C8. The process holds a lock on the witness for its life, and nobody reads it without that lock.
- **P2.** A start that finds the witness's start in its log, sound up to that offset, fsyncs a *closing entry* that names both. Only then does it reuse the witness.
  A clean stop writes the entry itself, once its replicas take no more. A replica is whole if the log has the closing entry **of the start that minted it**, and is still sound up to that offset.
  It is whole and empty if its id is from that start, and the log has no trace of it. A whole replica is never lost, whether or not the worker has read its note, and whatever the note says.
- **P3.** A takeover also goes on once all members but one are intact or whole. A whole writer isn't intact: it doesn't meet T2(a), and gives no T6. With no proof, T2 applies as it is.

A replica takes no record after its start has ended, so "whole" stays true for good, and for every copy that has the entry. **So a worker needs no ticket:** a planned reboot is a clean stop.
We had expected one, because a mark of a clean stop is unsafe for a store. In a lease of two members either one is enough by P3, the writer too, since each commit was on both.

| Case | Bounds | States |
|---|---|---|
| `worker-proof/ok` | 3 starts with 2 records each, 2 hosts, a copy that is taken and swapped in at any time, one damage | 19 million |
| `whole/ok/delegated`, with C8 and T6 | 2 leases, 2 records, 2 checkpoints; or 3 leases and 1 record | 6.3 and 29 million |
| `whole/ok/unread-notes`, `damaged-logs`, `strangers` | Two damaged logs, with 2 or 3 leases; any number of other directories | 7.5, 10 and 1.5 million |
| `whole/ok/hang-and-crash` | After any crashes, in a takeover too, the next lease can serve without any one worker. By today's rules one restart blocks it | 640,000 |

The proof's model also checks that after nothing but crashes and clean stops, every replica is whole.

| Wrong form | What happens |
|---|---|
| `P1-ack-first` | It acknowledges, and crashes before it writes the witness. A copy without the record passes |
| `P1-witness-first` | It crashes before the fsync. Nothing is lost, but its own disk fails the proof |
| `P1-on-disk` | The copy brings its own witness. This is what a `/run` that isn't in memory does |
| `P1-lock` | A second process closes a copy while the first goes on acknowledging |
| `P2-by-offset` | The disk runs on another host, loses a record, and comes back. It is still longer than the first host's witness |
| `P2-restart-twice` | A short log starts unproved, and crashes. That start's witness then vouches for the earlier replicas |
| `P2-bare-closing` | Damage takes a record and leaves the closing entry |
| `P2-close-while-open` | A copy has the entry, but not what was acknowledged after it |
| `P2-overwrite` | A crash during the start loses the proof, though no data |
| `P2-note-is-proof` | The note in storage lags, so a recent copy passes it |
| `P3-writer-alone` | Both standbys acknowledge a record before the writer's fsync. The writer crashes, and is whole without it |
| `P3-one-standby` | The writer and the other standby have the commit |

## A store proves its disk current

A store goes on writing after a restart, so its proof must be the only one that exists. A *position* is a seat's version (S4), a start's id, and a count of that start's fsyncs.

- **P4.** A store that has caught up with every name, or is proved, writes its position to the witness before it serves, and after each fsync before it acknowledges. No other store writes one. The lock is as in P1.
- **P5.** A start is proved if its disk is sound, has the witness's seat, and has come as far in that very start, and if **one peer** knows no later seat of it. That peer need not have caught up.
  It then serves at once, with no wait for S2 or S4, and merges in the background. The peer fsyncs its start as S5 has it.
- **P6.** A start with no proof takes a new seat once it has merged from both peers, also on the same directory. It fsyncs a version above all three stores', and serves only once **both** peers have fsynced it.
- **P7.** For a planned reboot the store stops serving, erases its witness, and then sends its position as a *ticket* to **one** peer that serves. It never tries the other, even after a timeout.
  A start whose disk matches the ticket as in P5 redeems it: the holder fsyncs the ticket's end, and then answers. A holder takes no ticket from a former start, and drops all at a start of its own that has no proof.
- **P8.** A store gives a mover nothing under the seal (M2) until the seal is fsynced and in its witness.

We first took the witness for proof enough. But a volume can move to another host and back, and the first host's witness then matches an old copy exactly. Hence the peer in P5, and P6.
P8 came from running the cases of moves with proofs. Under S2 a restart merges the seal back, so nobody had needed it on disk.

| Case | Bounds | States |
|---|---|---|
| `store-proof/ok` | 2 hosts; 2 writes and 2 seats, or 1 write and 3 seats; any earlier disk for the store or a peer; late and repeated tickets | 29 and 64 million, as built |
| `store/ok/publish-claim`, `rival-claims`, `hedged-rivals`, `new-directories` | The group of S1 to S4, with proofs | 3.1, 23, 2.0 and 66 million |
| `store/ok/move-publish`, `move-claim`, `move-file` | The same in a move | 4.9, 5.6 and 11 million |
| `store-proof/ok/restart-while-one-down` | After any crashes and planned reboots, the store can serve while one peer is silent. By S2 it can't | 490 |

A crash still loses the proof in two short spans: between erasing the witness and the holder's fsync, and between redeeming and the new witness. S2 then applies.

| Wrong form | What happens |
|---|---|
| `P4-ack-first`, `P4-restart-twice` | As for a worker |
| `P4-by-offset` | A write is fsynced but not witnessed, so a copy without it rightly passes, and takes another write. The first disk returns, and is as long |
| `P5-no-peer` | The store catches up on another host, and acknowledges there. An old copy starts on the first host |
| `P5-any-sitting` | A peer on an old disk vouches for the first host's stale witness, beside a current disk. Now both hosts have one that counts |
| `P6-one-peer` | The other peer vouches for the stale witness |
| `P7-clean-stop-mark` | A copy from the stop has the mark, however much followed |
| `P7-keep-witness`, `P7-both-holders` | There are two proofs. The real disk uses one, and later a copy uses the other |
| `P7-spend-lazily`, `P7-keep-tickets`, `P7-late-ticket` | A spent ticket comes back, by the holder's crash, its old disk, or a delayed message. Later a copy redeems it |
| `P8-seal-in-memory` | The mover reads a store that has the seal only in memory. It crashes, is proved, and acknowledges a publish that the new group lacks |

## Building the proofs

The fleet had 9 workers in three zones, 1,000 open tenants and 300 requests a second, on a busy machine. Each scenario ran once or twice, and no acknowledged row was lost or doubled in any.

| Scenario | Before | With proofs |
|---|---|---|
| A worker hangs, and another crashes and restarts | 11.7% of tenants still waited after 30 s | The longest wait was 1.7 to 1.8 s, with no error |
| A store is down, and another stops and starts. 500 tenants wake, and then a worker dies | Nothing opened or failed over | The longest wait was 0.4 to 0.6 s, with no error |

The figures were the same when a survivor had gone back to an old disk 5 s before. When it did so at the very moment, 9% and 41% of tenants waited until the silent node returned.
They must: [the survivors can't know](old-disks.md) whether the old disk had acknowledged one more commit.

A worker pays one compare-and-swap for each fsync, which is 8 ns. A store pays two more keys for each write to its index: 7.0 µs for a head, against 5.3. The simulation ran 20,000 seeds with 53,000 proofs, and lost nothing.

| What changed | Why |
|---|---|
| There is no closing entry. Each replica's mark says that it is whole, and where it ends | An offset means nothing once the log is trimmed and rewritten, which the model left out. A mark is carried forward already, and its chain of hashes checks it. So damage to one replica voids no other's proof |
| "Whole and empty" covers only the ids that were unused at the witness's offset | "No trace of it in the log" would also be true after the loss of the log's first files, which a start can miss |
| A start keeps the part of the log on which its proof rests, until its marks are on disk | It released that at once, so two starts that crashed in a row lost the proof. One timing in about a thousand of the simulation showed it |
| The witness is in `/dev/shm`, and not `/run` | It needs no root and no setting in the unit. On the development machine `/run` wasn't in memory at all |
| A node whose witness is locked runs without one, where the plan had it refuse to start | That is as safe as another host, and a paused process must not keep its replacement from starting |
| A store's seat didn't become the counter. It has a separate one, its *sitting*, and takes that **before** it merges | S2 serves each name as soon as it is merged, and a large store would otherwise serve nothing for minutes. A seat also says which directory has caught up (S4), which isn't so yet |
| Both peers must have had the sitting **at one time** | A peer that is itself starting has no witness of what it fsyncs. It can go back to its last witnessed disk, be proved by the other peer, and later vouch for a stale witness. The first model let no peer do that. `P6-in-turn` shows it |
| A store counts writes in a chain of keys, and not fsyncs in one | Pebble takes a damaged end of its manifest for a torn write. It then opens without its last tables but with its latest log, and so with the latest count. `TestAnIndexThatHasLostEarlierWritesHasNoStamp` builds such an index |
| A store that has heard one peer gives the other 250 ms | With both, S4 still notices two lost directories, which are beyond the faults that the proofs cover |
| A store fails the calls that a restarted peer has missed, so that clients send them again | Nothing forwards a call twice. With the third store down, opens during the restart waited for their timeout, 3.3 s |

A ticket has a cost that a witness lacks. If its holder dies before the store is back, the store waits, though it would have been proved after a crash. A store can't know whether a reboot follows its stop, and `P7-keep-witness` shows that it can't keep both.

The decisions about old disks are now in `base/olddisk`: the proofs, the note of a log, the roster and seating of stores (S4), and the landmarks by which workers know an old copy of storage. The simulation runs them all, but it makes the calls to storage around the note and the landmarks itself.
It has no moves of slots, so it doesn't run the check of a later group's age, which is in that package too. M4, M5, P8 and the check of a store's identity stay in `store`, with the model and tests on real stores.
We looked at moving those too, and left them. What M4 and M5 decide is already free of I/O, in `slots.Map` and `quorum`. The rest of them, and P8, is only an order of calls and fsyncs. The check of identity compares two ids around a read.

## Testing the proofs

An independent tester (a model) put a commit on just two nodes, killed both, spoiled one, and started it beside the node that lagged. There were 15 ways for a worker and 18 for a store.
They included whole and partial copies, a copy that restarted twice, flipped bits, missing files, and a `/dev/shm` that was full or emptied. Each either served every commit, or waited for the third node and then did.
Nearly full disks, a reboot of everything and the directories of 0.3.0 held too. On reading, every acknowledgement follows one of two calls that raise the witness first: `Replicator.synced` and `Disk.Sync`. The systemd units were only read.

It found two false proofs after damage, [one for a worker](bugs/rewritten-record-proves-damaged-replica.md) and [one for a store](bugs/kept-log-proves-empty-index.md). Both lay in how a log is reused, which the model leaves out.
[Stores that stop together](bugs/stores-that-stop-together-lose-proofs.md) could also lose their proofs.

The tester also checked two changed tests. With `Stop` in place of `MarkAll`, no test of recovery had an ordinary mark right after damage, so that case is back.
The simulation's disk was rightly changed: an earlier fsync that ended late had lowered its synced offset, which no real disk does.

## A power cut, for workers

Nothing survives to prove a disk with. So each commit must be on every disk that a takeover might rely on.

- **W1.** In a *full* lease a record is committed once all three members have acknowledged it, or a settled checkpoint holds it. T4 needs all three disks too. Nothing is delegated. C5 still needs one standby.
  The writer gets rid of a late standby by T6.
- **W2.** A takeover from a full lease also goes on once two members have answered **from the directories that the head names**, unless both are lost. If one of those hasn't read its note, it asks again.
- **W3.** A lease's first head says whether it is full, and that never changes. A takeover goes by the head that its claim returned. The setting only decides what new leases are.
  So a cluster is switched either way by T6, tenant by tenant, and workers need not agree on the setting.
- **W4.** A writer may *drop* a standby for all its tenants with one record in storage. Once that is settled, it asks the standby that stays to confirm that its replicas are open.
  Only for those that it confirms do the two of them then commit alone. A takeover uses W2 only with answers that it had **before** it began a read of that record, and only if the read shows no drop for this lease.

W4 needs no fence. A takeover that missed the record had its two answers before the record was settled. One of them is from the writer or the standby that stays, and that one was closed by then, so the drop never comes into force.
A dropped lease is as safe as today's, and after a power cut it waits as today's do. So does a lease of two members. T6 should follow at leisure, with a new standby.

| Case | Bounds | States |
|---|---|---|
| `full/ok`, `unread-notes`, `strangers` | 2 leases, 2 records, up to 2 checkpoints | 2.3, 5.6 and 1.4 million |
| `full/ok/switches` | 3 leases, each full or not, and 1 record | 38 million |
| `full/ok/drops` | 2 leases, 2 records, 1 checkpoint; or 3 leases and 1 record | 18 and 228 million |
| `full/ok/with-all-others` | 2 leases, 2 records and 1 checkpoint, with switches, drops, P3 and [R2](confirming-reads.md) | 25 million |
| `full/ok/power-one-worker` | After any restarts with no proof, the next lease can serve without any one of three members | 4,500 |

| Wrong form | What happens |
|---|---|
| `W1-delegated` | The writer and one standby answer a commit. The writer's old disk and the other standby are the two that are heard |
| `W1-two-disks-first` | The first head goes out before the third member has the chosen log. It and an old disk are heard |
| `W2-any-answers` | A removed writer lives on, and the standby that wasn't fenced confirms its stale reads |
| `W2-both-lost` | Two damaged logs hide a commit that the third has |
| `W3-own-setting`, `W3-in-place` | A commit from before the switch is on two disks. One goes back, and is heard with the third |
| `W4-unread`, `W4-unsettled` | The dropped standby and an old disk are heard, and the takeover knows of no drop |
| `W4-read-first` | It reads, then the drop comes into force and a commit follows, and then it fences |
| `W4-unconfirmed` | A standby acknowledges, and goes back to an old disk. The takeover hears it and the late one, and reads no drop. The drop then settles, and the old acknowledgement commits the record |

Full leases end C8 and [the spare standby](standbys.md), which took the second standby from 17% of the CPU to 3%. A standby that is lost while storage is down stops its tenants, with W4 too.
Which should be the default is for measurements to say.

## A power cut, for stores

Three stores can't do it, since no authority outside them could record who was dropped. Six voters, two in each zone, can: any two quorums of four share two voters, and one of those may be on an old disk.

- **V1.** Every call about a head, a read too, needs four voters. The voter that gets it *leads* it: it applies it to itself first, as in S1, and takes the highest of the answers. A voter answers as soon as it starts.
- **V2.** After each start a voter still merges from **all five** peers, in the background. Until it has caught up it may be the one old disk, and the group isn't redundant.
- **V3.** It then takes a new seat at all five, and has caught up only after that. Each answer carries its voter's seat. A leader that takes a new seat, its own included, forgets that voter's earlier answers to the calls that are running, and refuses late ones.
- **V4.** A quorum is gathered by a voter, and never by a client. That goes for each page of a listing, and for a mover's reads of heads.
- **V5.** Files stay on three voters, which take them before they have caught up. Once two have a file, its leader reads a quorum, and confirms it only if that shows no seal. A listing of files needs two holders that have caught up, or all three as in M2.

We had guessed that the quorums alone would do. But "one old disk at a time" allows a second once the first has caught up, and a slow call can then count both. V2 to V4 are all for that.
While a zone is dark nobody finishes catching up, so the group bears one old disk in that whole time.

| Case | Bounds | States |
|---|---|---|
| `voters/ok/publish-claim`, `rival-claims`, `publish-read`, `claim-read` | Two calls, and any number of old disks in turn; the voters' order is ignored | 580,000, 67,000, 13,000 and 13,000 |
| `voters/ok/files` | One file, and a seal | 580,000 |

| Wrong form | What happens |
|---|---|
| `V1-read-three` | Three voters share only one with the quorum, and it has the old disk |
| `V2-never-catches-up` | Two old disks, however far apart, are the two that the quorums share |
| `V2-four-peers` | A voter acknowledges, forgets, and merges from four peers before the call reaches them. It skips the leader, so the head is on three disks, and the next old disk hides it |
| `V3-answers-stand`, `V4-client-gathers` | A voter answers without the head, and catches up. A second goes back to an old disk, and answers the same call |
| `V5-own-look` | Both holders are outside the seal's quorum, and confirm a file after the mover has listed |
| `V5-look-first`, `V5-any-two` | The seal comes between the read and the file; or the mover lists an old disk and the holder that never had the file |

## What the model leaves out

- Memory that goes back along with the disk, as in a snapshot of a running machine, and disks that lie about fsync. Today's rules don't survive those either.
- Time. Its liveness says only that a way to serve stays open. For stores it is checked up to the proved store's serving, and for six voters not at all, since no rule there waits.
- The log's segments, its trimming and the rewriting of entries. A replica is on disk once attached, so "whole and empty" is checked only for dropped ones.
- Full leases with delegation, since W1 forbids it. A drop is checked for one tenant, and its record is never pruned. All the workers' rules together are checked with two leases only: with three the search outgrew 16 GB.
- For six voters, see [their own entry](six-voters.md#what-is-checked).
