package protocol

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/health"
	"paddock/internal/base/lease"
)

// TickInterval is how often the caller should call [Node.Tick].
const TickInterval = 25 * time.Millisecond

// Config describes one worker.
type Config struct {
	Name, Domain string
	Directory    lease.DirectoryID // that holds its log
	Standbys     int               // how many to keep for each tenant, at most
	Reopens      bool              // storage can claim and publish in one step (T7)
	LogLimit     int64             // bytes between the log's oldest needed entry and its end
	MaxReplicas  int               // from which it asks to stand by for no further tenant; 0 for any number
	Rand         *rand.Rand        // mints replica ids, so it must differ at each start
	// InTerm, if set, says whether the worker's term lasts at this very moment. Without one it answers and confirms nothing (A1).
	InTerm func() bool
	// Uptime reads the clock that times read leases. The last tick is too long ago for that.
	Uptime func() time.Duration
	// Carry, if set, returns a head's settings with whatever must not fall below those of a head that may have been seen.
	Carry func(settings, seen []byte) []byte
}

// A Node is one worker's share of the protocol. It isn't safe for concurrent use.
type Node struct {
	cfg Config
	env Env
	now time.Duration // as of the last tick
	run uint64        // differs at each start, and is never 0

	tenants  map[string]*tenant
	replicas []*replica // in an order that depends only on the inputs, unlike the maps
	byID     map[lease.ReplicaID]*replica
	standing int       // how many of them other workers write
	crowded  bool      // it has cfg.MaxReplicas
	relying  []*Tenure // those that have had an answer waiting since the last tick
	waiting  []*tenant // those that had a loss at the last review, or have had one since

	confirmers []*confirmer // by name
	asking     []*confirmer // those that are due
	rolls      map[partner]*roll

	unfinished []unfinished // answers that were delegated to this worker

	news []*tenant // see [Node.News]

	locating map[string][]func(lease.Route, error) // by tenant, while its head is being read

	log      sharedLog
	ids      minter
	fleet    fleet
	schedule schedule
	copying  copying
	filling  filling
	round    round

	regroups regroups
	detours  map[string]*detour // by the worker that they lead to
}

// A tenant is what a worker knows about one name. It is forgotten as soon as all of it is empty.
type tenant struct {
	name     string
	replicas []*replica // by rising lease
	tenure   *Tenure
	takeover *takeover
	stall    Stall
	lossState
	turn
	tailing
}

// newest returns the replica with the highest lease, or nil.
func (t *tenant) newest() *replica {
	if len(t.replicas) == 0 {
		return nil
	}
	return t.replicas[len(t.replicas)-1]
}

// New starts a node with the replicas found in its log, none of them intact. New entries will
// start at logEnd. Its clock reads 0 until the first tick. It writes entries, which the caller must put on
// disk before it replaces the witness, or gives the node any work. The caller must also go on to [Node.CheckLog].
func New(cfg Config, env Env, found *Recovery, logEnd Offset) *Node {
	n := &Node{regroups: newRegroups(), detours: map[string]*detour{}, cfg: cfg, env: env, tenants: map[string]*tenant{}, byID: map[lease.ReplicaID]*replica{}}
	n.filling.late = map[string]time.Duration{}
	n.rolls = map[partner]*roll{}
	n.locating = map[string][]func(lease.Route, error){}
	n.log = sharedLog{disk: env.Disk, limit: Offset(cfg.LogLimit), end: logEnd, synced: logEnd, oldest: logEnd}
	n.copying.window = usualCopyWindow
	n.run = cfg.Rand.Uint64() | 1
	n.log.Lineage = found.logCheck.Resume(n.run)
	for _, f := range found.replicas() {
		n.add(f.tenant, f.replica)
		n.log.oldest = min(n.log.oldest, f.replica.oldest())
	}
	if found.series != nil {
		n.log.oldest = min(n.log.oldest, found.seriesAt)
	}
	earlier, damaged, bare := found.unfinished()
	if bare {
		n.log.writeSeries(nil)
	}
	n.ids = newMinter(&n.log, cfg.Rand, earlier)
	for _, r := range n.replicas {
		if r.whole && found.logCheck.Proves(r.start) { // the proof must outlast the witness
			n.log.mark(r)
		}
	}
	if damaged {
		n.log.damageNoted = n.log.end
	} else {
		env.Disk.Release(n.log.oldest) // at once, since a full disk may need the room
	}
	return n
}

func (n *Node) tenant(name string) *tenant {
	t := n.tenants[name]
	if t == nil {
		t = &tenant{name: name}
		n.tenants[name] = t
	}
	return t
}

func (n *Node) add(name string, r *replica) {
	r.tenant, r.slot = n.tenant(name), len(n.replicas)
	r.tenant.replicas = append(r.tenant.replicas, r)
	slices.SortStableFunc(r.tenant.replicas, byLease)
	n.replicas, n.byID[r.id] = append(n.replicas, r), r
	if r.writer != n.cfg.Name {
		n.standing++
	}
}

// mint creates an open replica that starts at base, with what prior holds from there to upTo.
func (n *Node) mint(t *tenant, number lease.Number, writer string, base lease.Pos, prior *replica, upTo lease.TXID) *replica {
	r := &replica{
		id: n.ids.mint(), start: n.run, lease: number, writer: writer,
		base: base, lowest: math.MaxUint64, synced: base.TXID, link: link{heardAt: n.now},
	}
	if prior != nil && prior.tenant == t && prior.holds(base) {
		r.adopt(prior, upTo)
	}
	n.add(t.name, r)
	t.stall = Stall{}
	if prior == nil { // as in a wake, whose first record will bring an fsync
		n.log.markUnhurried(r)
	} else {
		n.log.mark(r)
	}
	return r
}

// drop forgets a replica that no claim can ever ask for (F2).
func (n *Node) drop(r *replica) {
	n.fence(r)
	n.log.erase(r)
	n.stir(r.tenant)
	last := n.replicas[len(n.replicas)-1]
	n.replicas[r.slot], last.slot = last, r.slot
	n.replicas = slices.Delete(n.replicas, len(n.replicas)-1, len(n.replicas))
	r.tenant.replicas = slices.DeleteFunc(r.tenant.replicas, func(o *replica) bool { return o == r })
	delete(n.byID, r.id)
	if r.writer != n.cfg.Name {
		n.standing--
	}
}

// fence closes a replica. If it is the writer's, the writer stops in the same step (T2).
func (n *Node) fence(r *replica) {
	if r.state == open {
		r.state, r.closedAt = fenced, n.now
		if !fault.Off(fault.StandbyFence) {
			n.strikeOff(r)
		}
	}
	if r.tenure != nil {
		n.env.Host.Count(Fenced)
		r.tenure.Stop()
	}
}

// learn applies F1 and F2 to every replica of t, given a head that is known to be settled.
func (n *Node) learn(t *tenant, head lease.Head) {
	for _, r := range slices.Clone(t.replicas) {
		switch {
		case r.namedBy(head):
			n.noteHead(r, head.TXID)
			r.members, r.heardAt = head.Members, n.now
			if r.trim(head.Checkpoint()) {
				n.log.mark(r)
			}
		case r.outdatedBy(head):
			if fault.Off(fault.StandbyFence) && r.writer != n.cfg.Name {
				continue
			}
			n.drop(r)
		}
	}
}

// Receive handles a message from another worker.
func (n *Node) Receive(from string, m *Message) {
	switch m.Kind {
	case Attach:
		n.onAttach(from, m)
	case Append:
		n.onAppend(from, m)
	case Confirm:
		n.onConfirm(from, m)
	case Settled:
		n.onSettled(m)
	case Gone:
		n.onGone(m)
	case Prepare:
		n.onPrepare(from, m)
	case Confirmed:
		n.onConfirmed(from, m)
	case Attached, Ack, Refused, Prepared:
		if r := n.byID[m.To]; r != nil && r.tenure != nil {
			r.tenure.hear(from, m)
		}
	case Check:
		n.onCheck(from, m)
	case Vouch:
		n.onVouch(from, m)
	case Vouched:
		n.onVouched(m)
	case Fence:
		n.onFence(from, m)
	case Fetch:
		n.onFetch(from, m)
	case Pass:
		n.onPass(from, m)
	case Passed:
		n.onPassed(from, m)
	case Hail:
		n.onHail(from)
	case Hailed:
		n.onHailed(from, m)
	case FenceReply, NoReplica, FetchReply:
		if t := n.tenants[m.Tenant]; t != nil && t.takeover != nil && t.takeover.lease == m.Lease {
			t.takeover.hear(m)
		}
	}
}

// Start returns the id under which this start writes the log.
func (n *Node) Start() uint64 { return n.run }

// Synced says that the log is on disk up to the offset. If there is a witness, it must have [Node.Start] and the offset already (P1).
func (n *Node) Synced(upTo Offset) {
	for _, r := range n.log.sync(upTo, n.now) {
		n.reportSynced(r)
	}
	n.finishStored()
}

// reportSynced tells the writer that more of the replica is stored.
func (n *Node) reportSynced(r *replica) {
	switch {
	case r.tenure != nil:
		r.tenure.advance()
	case r.writer != n.cfg.Name:
		n.ack(r, true)
	}
}

func (n *Node) inTerm() bool { return n.cfg.InTerm == nil || n.cfg.InTerm() || fault.Off(fault.Term) }

func (n *Node) down(worker string) bool {
	return worker != n.cfg.Name && (n.fleet.removed[worker] || n.env.Health.Watch(worker).Down)
}

// silent says whether a worker is down, and wouldn't answer a takeover either.
func (n *Node) silent(worker string) bool {
	return n.down(worker) && (n.fleet.removed[worker] || !n.env.Health.Watch(worker).Full)
}

// lag returns what so many round trips now take beyond the usual. Every wait for another node allows for that.
func (n *Node) lag(roundTrips time.Duration) time.Duration { return roundTrips * n.env.Health.Lag() }

// SetFleet gives the node the workers that are known, and the names that were removed for good.
func (n *Node) SetFleet(workers []Worker, removed []string) {
	earlier := n.fleet
	n.fleet = newFleet(n.cfg.Name, n.cfg.Domain, workers, removed)
	n.fleet.noteCrawling(workers, earlier, n.now)
	n.hurryReview()
}

// Tick moves the node's clock, which must be monotonic, and does whatever has become due.
func (n *Node) Tick(now time.Duration) {
	lastTick := n.now
	n.now = now
	n.ids.tick(now)
	n.log.tick()
	n.beat()
	n.rouseSpares(lastTick)
	n.tickUnfinished(lastTick)
	n.tickHeld()
	n.tickCopying()
	n.review()
	n.tickTakeovers()
}

// beat tells the health table how the log is doing, and sends the heartbeats that are due.
func (n *Node) beat() {
	n.env.Health.SetTrouble(health.StalledLog, !n.log.working(n.now))
	due, changed := n.env.Health.Beats(n.run, n.log.full(), n.now)
	if most := n.cfg.MaxReplicas; most > 0 { // with some slack, since each change has tenants look for standbys
		n.crowded = len(n.replicas) >= most || n.crowded && len(n.replicas) > most-most/8-1
	}
	for _, b := range due {
		b.Crowded, b.Standing = n.crowded, n.standing
		n.env.Network.Beat(b.To, b.Heartbeat)
	}
	if changed {
		n.hurryReview()
	}
}

// Stop ends every tenure, and writes down where every replica ends for good (P2). No call may follow it.
// After damage, that also tells the next start which replicas have lost nothing.
func (n *Node) Stop() {
	n.finishIf(ErrUnfinished, func(unfinished) bool { return true })
	for _, r := range n.replicas {
		if r.tenure != nil {
			r.tenure.Stop()
		}
	}
	for _, r := range n.replicas {
		r.whole = r.whole || r.state != restarted
		n.log.mark(r)
	}
	n.log.AddBlank(n.ids.unused())
	n.ids.write()
}
