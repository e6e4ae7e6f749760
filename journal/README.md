# The journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures here are
those of their day. [The manual](../docs/performance.md) has the current ones. An entry may also name a test or a file that has gone since, which `git log -S NAME` finds.

[`bugs/`](bugs/README.md) has an index by area and severity, and a file for each bug, open or fixed: who found it, how it showed, its cause, and its fix with the cost. The open ones are the
[known issues](../docs/known-issues.md). [`leads/`](leads) has what is suspected and still open, by area. [`trials/`](trials) has what testers tried, how, and what held.
[`results/`](../results) has the full output of the longer runs.

## Leases and failures

| Entry | Outcome |
|---|---|
| [Where a lease lives](lease-location.md) | In the tenant's head in storage, with nothing central for each tenant |
| [Takeovers](takeover.md) | Requests go on running through a change of standbys, and only their answers are held |
| [Read leases at the writer](read-leases.md) | The transaction that has the write turn needs one confirmation, and not one for each statement, if two machines' clocks agree |
| [One standby or two](standbys.md) | Two, of which the second waits to share packets and fsyncs |
| [The log](log.md) | One for each worker, of entries that stand alone and are joined by a hash chain |
| [Slow reads of the log](slow-reads.md) | No I/O under the protocol's mutex |
| [Old disks](old-disks.md) | A recent copy looks like a power cut, so one loss can't be noticed and one wait can't be ended |
| [A floor in the head](floors.md) | A head names the end of the log that its lease took over. Some old states still pass |
| [Overlapping failures](overlapping-failures.md) | A restarted node proves that its disk is current |
| [Commits on three disks](three-disks.md) | They let tenants go on after a power cut that leaves a worker off. They lengthen waits, most of all under faults, so two stay the default |
| [Six voters](six-voters.md) | A group of stores may have three more that keep only heads, and then outlasts a power cut with a store that stays off |
| [Terms](terms.md) | A worker that was given up stops by its own clock, and so no outage of storage can be ridden out for ever |
| [Lost directories](lost-directories.md) | A member is a directory, and a tenant that has lost two waits for the operator |
| [Identities](identity.md) | Storage has an identity, which every call carries |
| [The checks for old copies of storage](old-copies.md) | The promise stays, in one package. Heads in a burst share an fsync and a call, at most one each 2 ms |
| [What a call to storage promises](storage-options.md) | Typed options relax it, and no context does |
| [Founding](founding.md) | `paddock init` draws a cluster's id once, and no node founds anything |
| [Upgrades](upgrades.md) | One level governs formats, messages and SQL, and travels ahead of whatever is written at it |
| [Restarting zones of a busy fleet](zone-restarts.md) | A stopping worker prefers the standby with room, and spreads its moves over 15 s |
| [Serving nothing below level 3](offline-upgrade.md) | A node refuses an earlier directory, and one command on each host raises it once no earlier node answers |
| [Two signals](alarms.md) | "Redundant" is judged from each lease's members being intact |
| [Full disks](full-disks.md) | Everything but the log asks what is really free, and a full worker drains only if another has room |
| [Marooned workers](marooned.md) | A worker that lacks storage asks others, and steps aside only if they have it |
| [One table of health](health.md) | Every verdict on a node is made in one place, and silence is found by asking |
| [Slow machines](slow-machines.md) | Judged by a commit's waits against the peers' spread, and only while the others have room |
| [Sick workers](sick-workers.md) | Their partners judge them, their standbys pull their tenants, and a fence waits for a late member |
| [Bystanders in a failover](bystanders.md) | Takeovers are cheaper, wait in one line, and find their memory ready |
| [The slowest requests of a failover](failover-tails.md) | A failed worker's requests leave the proxy in turn, for its standbys, and none queues twice |
| [Parking](parking.md) | A tenant's stuck requests share one search, and a process's searches share one budget |
| [A failure's backlog](recovery.md) | For 10 s it is served oldest first, waits at the gates, and goes ahead of repairs |
| [A noisy fleet](noisy-fleets.md) | Where all machines are slow now and then, one must be so for 2 minutes, and is emptied at a bounded rate |
| [Where failures stand](failures-table.md) | Each fault's goal beside its latest figures, and what wasn't built |
| [A lost zone, on S3](lost-zone-on-s3.md) | Workers find the bucket's rate by halving. A failover in one write was taken back. Serving before any write wasn't built |
| [Clocks](clocks.md) | Nothing expires except by a vote of several machines |
| [The coordinator](coordinator.md) | It keeps membership alone, and can be rebuilt from nothing |
| [Moves](moves.md) | An ordinary takeover, after warming the target |
| [A tenant's life](tenant-life.md) | One state machine hands out the steps of opening, sleeping, moving and deleting, and the simulation runs it |
| [When a zone's survivors are busy](busy-survivors.md) | A client's window widens by time, and nothing is forwarded to a silent partner. The cores remain the limit |
| [Dealing out the buddies](buddies.md) | Each worker is drawn equally often from each zone, so a lost zone's tenants fall evenly |
| [Zones](zones.md) | Standbys stay out of their writer's zone, a third worker relays fences, and a worker's partners tell it that it flaps |
| [The balancer](balancer.md) | It orders amounts, and each worker picks the tenants. A worker whose work queues sheds at once |
| [A writer in its callers' zone](locality.md) | Tenants open in, and move to, the zone that their callers stay in, half-way to where the balancer would object |
| [Standbys that keep pages](standby-copies.md) | A standby applies its own log lazily. Loans run on that copy, and a takeover adopts it |

## Requests and clients

| Entry | Outcome |
|---|---|
| [Routing](routing.md) | Routes are hints, and the decisions are a state machine |
| [Receipts](receipts.md) | In the commit's own record, pruned by horizons, with one exit for every answer |
| [Reused names](names.md) | Each attempt is bound to one tenant of the name |
| [When a client leaves a worker](client-retries.md) | It asks the worker, and leaves only for a better one |
| [A lean fetch](lean-fetch.md) | undici's dispatcher, and a response that makes no stream unless asked |
| [The proxy](proxy.md) | A process beside the application, on the Go client's logic |
| [A proxy on the loop](proxy-loop.md) | Plain requests are read on the loop and answered by callback, and all others keep fasthttp |
| [Request ids](request-ids.md) | An id is 64 random bits, and a baton carries the cause of its transaction's loss |
| [WebSocket](websocket.md) | The server that holds a socket keeps its batons, and sends pipelines |
| [Confirming reads](confirming-reads.md) | One round for all the tenants that two workers share, reads of earlier versions, and a proxy that hears from a standby beside the request |
| [The HTTP server](http-server.md) | fasthttp, which saves a tenth of all CPU |
| [The transport](transport.md) | Frames of our own over TLS, in batches |
| [Tokens](tokens.md) | Signed and checked by any worker, revoked by an epoch; named ones have scopes |
| [Revocations that outlast storage](endings.md) | Every node keeps them on its own disk, and tells the others |
| [Ending tokens by time](cutoffs.md) | A provider's tokens end by the cluster's time, in one place, and stay ended through restores |
| [Refusals](refusals.md) | Inside a transaction every refusal comes in a 200, by a mark on the baton |
| [A typed call](typed-calls.md) | A header that each process reads once, and types that know no encoding. Nothing changes on the wire |
| [Clients that are refused by default](refused-clients.md) | One table knows them by their decoded requests, and an operator can lift each refusal |
| [A URL for each transaction](transaction-urls.md) | `base_url` names it, or else the client that needs that is refused. Only the writer says that it was rolled back |
| [Admission](admission.md) | Cores, memory and disk are shared by tenant |
| [Reports in order](month-end.md) | A crowd of reports runs in order, is refused before it begins, and can declare that it waits longer |
| [Overload](overload.md) | Work in flight follows the delay that commits see, and clients refuse the excess themselves |
| [A loaded fleet under faults](overload-redesign.md) | The backlog waits at the gates. That ends most long waits, but not the refusals |
| [Large requests](large-requests.md) | Their neighbours waited for the collector, which waited for large copies |
| [Background work](background.md) | One law: a window that halves when clients feel it |
| [One order of importance](order.md) | Open tenants, failovers, wakes and background work queue at one kind of gate, in that order |
| [What open tenants wait for in a storm](storms.md) | They wait for cores, so sleeps go in small batches. A proxy that lags keeps its shared connections |
| [Cheaper wakes](wakes.md) | Fewer calls to the stores, shared fsyncs, sleeps in batches, and no new connection where none is needed |
| [A drop-in SQLite library](sqlite-library.md) | It holds a renamed SQLite, whose empty database keeps each tenant's handle. What it can't do fails by name |
| [How the SQLite library fails](library-failures.md) | Where SQLite would, and a lost transaction stays lost until its outermost end |
| [Django's functions on the server](django.md) | Written in Go and compared with Django, with time zones in the program. A pattern that begins with flags is Python's |

## SQL

| Entry | Outcome |
|---|---|
| [Which SQLite](sqlite-build.md) | A build of our own, generated from the pure-Go one, and not C |
| [Connections](connections.md) | A small pool by schema, pointed at a tenant's pages for each request |
| [Math functions](math.md) | Correctly rounded, by pairs of floats and then by long numbers |
| [Stale indexes](stale-indexes.md) | Rebuilt at first use, by the version in SQLite's own header |
| [The values of another SQLite](dialects.md) | Each database keeps its writer's defaults and rounding, and only wrong indexes are rebuilt |
| [Imports and repairs](convert.md) | They have a package of their own, and a tenant still serves during its repair |
| [`LIKE` in an index](stored-like.md) | It always ignores case, and a stream that wants otherwise is refused |
| [Our own SQL](own-sql.md) | A tenant's text reaches it only as a value or a quoted name |
| [Keys that are off](keys-off.md) | An accepted `foreign_keys=OFF` holds, or cascades fail. The next entry replaces it |
| [Sessions](sessions.md) | A session has one owner at a time, and its executor knows no protocol |
| [PRAGMAs](pragmas.md) | None outlasts its request, unless its connection is pinned or its token is a schema tool's |
| [Schemas](schemas.md) | Tenants share by what their schemas say: root pages, statistics and tables are looked up on demand |
| [Statements](statements.md) | One connection serves all schemas, statements are kept by their form, and plans by classes of arguments |
| [Taking turns](sharing-sql.md) | A deferred transaction takes the turn at its first read, and gives it up when that hurts |
| [The write turn](write-turn.md) | Small commits pass transactions that wait to begin, but nobody overtakes the holder, since that can lose data |
| [Clients that retry](clients-that-retry.md) | A client may declare that it runs transactions again. They are then concurrent only while their tenant is contended |
| [Lending the write turn](lent-turn.md) | The plan: the standby in the caller's zone runs a transaction, with two trips between zones in place of eight |
| [Loans](loans.md) | The borrower returns a transcript, which the writer runs again. One tenant commits over twice as much, and a swamped one refuses the excess at once |
| [Shorter write turns](shorter-turns.md) | Most of a turn was sleeping cores, so a contended one polls. Two crossings and an fsync stay in any order of zones |
| [ORMs' transactions](transactions.md) | A snapshot is proved once, and concurrent transactions catch up at their commit |
| [Floats as text](float-digits.md) | Each database keeps its writer's 15 or 17 digits, in a field of its header that every copy carries |
| [Importing dumps](dumps.md) | The worker loads one into a file, which is then imported as any other |
| [Ordinary SQL](ordinary-sql.md) | `ALTER COLUMN` rebuilds the table, and infinity is sent as `1e999` |
| [What a closed stream takes with it](closing-streams.md) | A request fails if its own close would undo its work, and one state machine reads every transaction |
| [Large transactions](large-transactions.md) | They are uploaded as an image, which their record names |
| [Migrations](migrations.md) | Listed in the tenant's own database, and taken when it is next used |
| [A group's first migrations](first-migrations.md) | Whom Paddock doubts, and how one flag settles them |
| [Declared migrations](declared-migrations.md) | Another tool's table suggests a `--has` or holds a tenant, and never counts. Why the record keeps its form |
| [The count of migrations](levels.md) | One record that commits with the pages, with a history by txid. A doubt holds the tenant |
| [Frameworks' lists of migrations](framework-lists.md) | Each is known by its name and columns, and each row was confirmed by a run or from source |
| [Groups and branches](groups.md) | A plan for each group, and a tenant's group never changes. A branch follows none, and a reminder in storage's index of due heads expires it |
| [Queries and fixes across tenants](queries.md) | Cold tenants are read with no lease, lines leave in order of name, and a fix keeps its key in the tenant |
| [Where a fix keeps its key](fix-keys.md) | In an ordinary table, so that dumps have it. Keys come only with all of a tenant's content, and a drop only renames the table |
| [A tenant's change feed](change-feed.md) | Rows are derived from pages when someone asks, on any worker and with no lease |
| [Embedded replicas](embedded-replicas.md) | Both protocols are served from the feed's reader, with scrubbed pages, and a generation for each checkpoint |
| [Which tenants changed](changed-tenants.md) | Workers tell it quickly, and a census of the heads makes it complete |
| [Which tenants may write without a migration](behind.md) | None that lacks one on which its application may count, until it has caught up or an operator says that it stays behind |
| [Versions of a migration](versions.md) | Each database says which version it took, so that any copy of a bad one is held |
| [Rights for tables](rights.md) | A statement notes what it needs while it compiles, and each run compares that with its token |

## Storage

| Entry | Outcome |
|---|---|
| [The page format](page-format.md) | A copy-on-write page table over immutable files |
| [Bytes stored](stored-bytes.md) | A page is a whole version and up to two patches, and a large tenant splits a full leaf of random keys in two |
| [Checkpoints](checkpoints.md) | Rare by age, and bounded by the size of the log |
| [History](history.md) | Checkpoints link back at powers of two |
| [One record, and one replay](one-replay.md) | The writer, feeds, backups and the janitor share them. A periodic backup stays a pass |
| [Stores](stores.md) | Groups of three, with the lease number as the ballot |
| [Listings while slots move](listings-during-moves.md) | A listing proves that each slot was its group's, as a point read does |
| [A store's files](store-files.md) | Appended to packs |
| [A store that restarts](store-restarts.md) | It takes what it missed from its peers' numbered logs, and checks its files in the background |
| [Slots that can go back](store-weights.md) | The map lists each change of a weight, and stores agree only within one stay of a slot |
| [Uploads](uploads.md) | Bounded by how promptly they end |
| [S3](s3.md) | One object for each head, changed by compare-and-swap |
| [Checksums of heads](checksums-of-heads.md) | A head that fails its checksum is unreadable, and never absent |
| [Writes to S3](s3-writes.md) | One write opens a cold tenant |
| [Large tenants](large-tenants.md) | Warm standbys, and rehearsals that fetch pages outside the turn |
| [Erasure](erasure.md) | Freed bytes are zeroed in every layer |
| [A key for each tenant](encryption.md) | Envelopes keep an outline in the clear, so only readers of pages need a key, and a shred destroys one head |
| [When a master key is free](earlier-master-keys.md) | Only after one complete count, by the key that really wrapped each record |
| [Released data](released-data.md) | Each release's stored data is kept as a test |

## Operating

| Entry | Outcome |
|---|---|
| [Tags and legal holds](tags.md) | A group's tag is a time in the cluster record, which each tenant later seals as an image built on its last tag's |
| [What a tag's name means](tag-names.md) | One function resolves it everywhere, or refuses it and gives unique names |
| [Who may destroy](who-may-destroy.md) | Every erasure needs one kind of proof, and nothing expires after storage has gone back |
| [Orders](orders.md) | They are stored at once, and succeed only when every worker has them |
| [Deleted tenants](undelete.md) | Their files stay in place for the retention, and come back under a new id |
| [Lists of leases](lease-lists.md) | Each worker lists a name in the bucket before it writes its head, which tells the status what is open and a backup what has changed |
| [Shared chores](shared-chores.md) | One worker finds the janitor's work, and all do it. Why an idle one still notes its log |
| [Backups](backups.md) | Copies of storage's own heads and files |
| [A backup keeps what it had](backup-keeps-what-it-had.md) | A copy that isn't continued is set aside, and one audit says what is whole |
| [Objects that a backup's place won't give](unreadable-backups.md) | Classes come from the listing, and refusals from reads of one byte, of which there are at most 100,000 until one fails |
| [A continuous backup](continuous-backup.md) | Workers keep their new records for a follower, which stores them in layers that it merges. Its lag is proved by the workers' answers, or by what the stores remember |
| [Serving before everything is copied](restore-on-demand.md) | The backup stands behind storage. A head is adopted when it is asked for, and files are read from the place until they are copied |
| [The manual](manual.md) | Facts are sorted by their reader, and tests generate the reference and run the quick start |
| [A trial of the manual](manual-trial.md) | Single commands were right, and the gaps lay between pages |
| [Slips in the manual](manual-slips.md) | What was mended in the text alone, and why no promise got weaker |
| [Installing](installing.md) | An image made with `tar`, and a Kubernetes example that restarts nothing by itself |
| [Usage](usage.md) | Totals in the head, and the busiest tenants sampled on demand |

## Speed and checks

| Entry | Outcome |
|---|---|
| [How benchmarks measure](benchmark-method.md) | Every posting is numbered and audited, in turn with PostgreSQL |
| [The application's traffic](app-baseline.md) | Release 0.3.0 takes twice PostgreSQL's CPU, and five times the roofline |
| [CPU for a commit](speed.md) | No single peak: many small gains |
| [The figures of 0.6.0](figures-0.6.0.md) | Transactions wait half as long as in 0.5.0, for 29% more CPU and lower peaks |
| [The figures of 0.4.0](release-figures.md) | 1.4 times 0.3.0's peak on the mix, with 1.13 times PostgreSQL's CPU. Long runs have bad minutes |
| [Past runs](past-runs.md) | Every run behind the manual's figures, for releases 0.1.0 to 0.3.0 |
| [Release notes](release-notes.md) | Every release's fixes, and how to look for their bugs' damage |
| [A fair comparison](fair-comparison.md) | PgBouncer, local callers, one large worker and a client that pauses. Paddock's transactions take 1.6 to 3.9 times as long as PostgreSQL's |
| [What the fixes cost](cost-of-fixes.md) | Nothing that shows in the posting; 8% and 23% of ORMs' immediate and concurrent transactions. Since 0.3.0, about 3% more CPU on the mix flat out |
| [CPU at light load](light-load.md) | Most of it was threads waking each other, so their number follows the load |
| [One I/O loop](one-loop.md) | Requests and sockets run in rounds on one loop, which moves to another goroutine when a request blocks |
| [The way with no proxy](no-proxy.md) | Our two clients do all that the proxy does, given its token |
| [The path's floor](path-floor.md) | Packets, wakes and fsyncs are what is left, and a tick held the replicator for too long |
| [All cores](all-cores.md) | Any number of runners share the loop, and none owns a socket or a tenant |
| [Full machines](full-machines.md) | Spare runners are half of the added CPU, so a machine with no idle time does without them |
| [A request's path](request-path.md) | The time is spread over twenty parts that mostly wait for memory, so a tenant's is prefetched |
| [Fewer packets](packets.md) | Replies carry TCP's acknowledgements, and a standby that forwarded a request finishes its wait |
| [The engine's share](engine-speed.md) | What was kept, and what was left out |
| [Stalls](stalls.md) | Found by logging each wait, since profiles don't show them |
| [What grows](levelling-off.md) | Memory, logs and files each have a ceiling |
| [The office](office.md) | Why reads and reports trail PostgreSQL's |
| [A real fleet](fleet.md) | A message costs more than a commit |
| [What grows with the fleet](fleet-size.md) | Every worker polled every group of stores, and a few lookouts do as well |
| [Go-betweens, for a cold mesh](go-betweens.md) | In a large fleet, a request takes one more hop until its pair of workers has earned a connection |
| [The grown fleet](grown-fleet.md) | What an application's traffic meets on many real machines |
| [Outside services](outside-services.md) | Keys, certificates and name servers each broke an assumption, and hedges cut a wake's tail on S3 |
| [Where the time goes](where-the-time-goes.md) | Trips and queues, and not SQL. The write turn is the commits' tail, and gives way before the cores do |
| [The gains on separate machines](gains-on-separate-machines.md) | Cures that pay on one quiet machine made a noisy fleet worse, and a full worker wasn't relieved |
| [Release 0.6.0 on separate machines](release-at-size.md) | A loss of power loses nothing, and a calm fleet beats 0.5.0's, but evictions spend the room that a zone's loss needs |
| [A shared sweep of migrations](shared-sweep.md) | It goes as fast as the fleet can close tenants |
| [The product's size, and its words](size.md) | The lines are features and not repetition, so 124,000 would cost two large ones |
| [The simulation](simulation.md) | The deciding code runs from a seed |
| [The checker](checker.md) | A chained hash makes the order of writes exact |
| [Earlier runs of the verifier](verify-runs.md) | Its long runs up to release 0.3.0, with every failure |
| [What is promised, and what judges it](promises.md) | Three bugs, all where a head, a list or the log was ahead of another |
| [The promises, checked before 0.4.0](promises-checked.md) | Each promise, how it was tried, and what was found |
| [Testers' finds since 0.6.0](finds-since-0.6.0.md) | The core held. Half of the 99 finds in the fixes were caused by those fixes |
| [The suite on two cores, and on 32](test-suite.md) | The fault tests run last, a few long tests need a tag, and CI runs shards on cores of their own |
| [Are the changed tests as strict as they were?](tests-checked.md) | A reviewer's verdicts, and the tests that were restored |
| [Following the status's advice](advice.md) | Which test follows each advice, and which have none |
| [Expected failures](expected-failures.md) | Each open bug runs on the real program, with its own cores and namespaces |
| [Reviews](review.md) | What random faults don't reach |
