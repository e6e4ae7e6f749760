package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	"paddock/internal/worker/replication/protocol"
	"paddock/internal/worker/tenant/lifecycle"
)

// A worker is a [protocol.Node] with its environment.
type worker struct {
	process
	marks
	judging
	domain      string
	draining    bool
	refuses     bool // while it is down, its machine refuses connections instead of ignoring them
	node        *protocol.Node
	health      *health.Table
	router      router
	loans       loan.Loans[*snapshot]
	disk        disk
	unmounted   disk                              // a directory that isn't mounted
	twin        *worker                           // runs on a copy of its directory
	astray      bool                              // this start was given the wrong storage
	lapsedUntil time.Duration                     // it has no term until then
	lateUntil   time.Duration                     // it hears of no head that it has sent until then
	ledgers     map[string]*ledger                // the last that this start opened, by tenant
	opened      []*ledger                         // all that this start opened
	waiting     map[string][]func(*ledger, error) // for Answer
	held        map[string][]func()               // unhurried messages, by receiver
	fleet       []protocol.Worker                 // as far as it has heard
	acked       map[lease.ReplicaID]lease.TXID    // by any start
	minted      map[lease.ReplicaID]bool          // the replicas of this start that have met another member
}

func newWorker(w *world, i int) *worker {
	k := &worker{domain: w.domainOf(i)}
	k.process = process{world: w, name: fmt.Sprint("w", i), start: k.boot, ageDisk: k.disk.age}
	k.disk.worker, k.disk.id = k, w.newDirectory()
	k.unmounted.worker, k.unmounted.id = k, w.newDirectory()
	k.crash = func() {
		k.end()
		k.disk.crash()
		k.astray = false
		k.refuses = w.chance(0.7)
	}
	k.stop = func() {
		k.node.Stop()
		k.disk.synced = k.disk.end
	}
	k.acked = map[lease.ReplicaID]lease.TXID{}
	w.byName[k.name] = &k.process
	return k
}

func (k *worker) boot() {
	w := k.world
	k.begin()
	k.health = health.New(k.name, func(node string) string { return w.worker(node).domain })
	k.router, k.loans = newRouter(k), loan.Loans[*snapshot]{}
	k.waiting = map[string][]func(*ledger, error){}
	k.ledgers, k.opened = map[string]*ledger{}, nil
	k.held = map[string][]func(){}
	k.minted = map[lease.ReplicaID]bool{}
	k.keepMarks()
	found := k.disk.recover()
	k.node = protocol.New(protocol.Config{
		Name: k.name, Domain: k.domain, Directory: k.disk.id, Standbys: w.Standbys, LogLimit: w.LogLimit,
		Reopens: w.Bucket, InTerm: k.inTerm, Uptime: k.uptime, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)),
	}, protocol.Env{Network: k, Disk: &k.disk, Heads: heads{k}, Host: k, Health: k.health}, found, k.disk.end)
	if !w.calm && w.chance(0.05) { // it loses power again, before its first fsync
		k.crash()
		k.boot()
		return
	}
	k.disk.synced = k.disk.end
	k.disk.witness()
	k.node.Synced(k.disk.end)
	k.followSetting(w.FullHeads)
	k.readFleet()
	k.checkLog()
	k.keepVitals()
	k.every(protocol.TickInterval, func() { k.node.Tick(k.clock()); k.node.ReviewAhead(1) })
	k.every(reviewEvery, func() { k.health.Review(k.clock()) })
}

func (k *worker) Gather() { k.after(k.world.upTo(time.Millisecond), k.node.Ask) }

func (k *worker) clock() time.Duration { return k.world.now - k.epoch }

func (k *worker) announcement() protocol.Worker {
	return protocol.Worker{Name: k.name, Domain: k.domain, Up: k.up, Draining: k.draining}
}

func (k *worker) readFleet() {
	k.fleet = nil
	for _, o := range k.world.workers {
		k.fleet = append(k.fleet, o.announcement())
	}
	k.world.markSlow(k.fleet)
	k.tellFleet()
}

// meet stands in for package cluster, in which a worker with no coordinator asks those that connect who they are.
func (k *worker) meet(o *worker) {
	i := slices.Index(k.world.workers, o)
	if k.world.unannounced && !k.fleet[i].Up {
		k.after(k.world.upTo(time.Second), func() {
			k.fleet[i] = o.announcement()
			k.tellFleet()
		})
	}
}

func (k *worker) tellFleet() {
	var homes []protocol.Worker
	var slow []string
	for _, o := range k.fleet {
		if o.Slow {
			slow = append(slow, o.Name)
		} else if o.Up && !o.Draining {
			homes = append(homes, o)
		}
	}
	k.router.table.SetHomes(homes)
	k.router.table.SetSlow(slow)
	k.node.SetFleet(k.fleet, slices.Clone(k.world.removed))
}

func (w *world) worker(name string) *worker {
	i, _ := strconv.Atoi(name[1:]) // newWorker made the name
	return w.workers[i]
}

func (k *worker) Send(to string, m protocol.Message) bool {
	w, b := k.world, m.Append(nil)
	if w.trace != nil {
		w.logf("%s > %s %+v", k.name, to, m)
	}
	if m.Kind == protocol.Attach || m.Kind == protocol.Attached {
		k.minted[m.From] = true
		k.disk.replicas = append(k.disk.replicas, m.From)
	}
	k.checkWhole(m)
	receive := func(peer *worker) {
		var m protocol.Message
		if err := m.Decode(b); err != nil {
			w.fail("%s: %v", to, err)
		}
		peer.node.Receive(k.name, &m)
	}
	k.held[to] = append(k.held[to], func() { k.transmit(to, b, receive) })
	if m.Unhurried {
		k.after(w.upTo(400*time.Millisecond), func() { k.flush(to) })
	} else {
		k.flush(to)
	}
	return true
}

func (k *worker) flush(to string) {
	for _, send := range k.held[to] {
		send()
	}
	delete(k.held, to)
}

func (k *worker) Beat(to string, h health.Heartbeat) {
	w, peer := k.world, k.world.worker(to)
	if !peer.up && peer.refuses {
		w.send(to, k.name, nil, func() { k.health.Refused(to) })
		return
	}
	if !h.Able && !k.health.Reachable(to) {
		k.ping(to) // which stands for a dial
	}
	k.timeRoundTrip(to)
	b := h.Append(nil)
	defer w.openLane(k.name, to)()
	k.transmit(to, b, func(peer *worker) {
		var h health.Heartbeat
		if err := h.Decode(b); err != nil {
			w.fail("%s: %v", to, err)
		}
		peer.health.Hear(k.name, h)
		peer.meet(k)
	})
}

// The host's methods run inside the node, so they put off whatever calls back into it.

func (k *worker) Opened(t *protocol.Tenure) {
	k.world.logf("%s opens %s under lease %d at txid %d", k.name, t.Tenant(), t.Head().Lease, t.Last())
	k.world.result.Takeovers++
	l := openLedger(k, t)
	k.opened = append(k.opened, l)
	t.Data, k.ledgers[t.Tenant()], k.world.history(t.Tenant()).ledger = l, l, l
}

func (k *worker) Changed(*protocol.Tenure) {}

// Waits must never come under the faults that are covered.
func (k *worker) Waits(loss *protocol.Loss) {
	w := k.world
	w.logf("%s says of %s: %v", k.name, loss.Tenant, loss)
	if len(loss.Members) == 0 && !k.astray || len(loss.Members) > 0 && w.spoiled+w.strangers < 2 {
		w.fail("a false alarm: with %d disks lost, %s says of %s: %w", w.spoiled, k.name, loss.Tenant, loss)
	}
}

// Endangered needs the operator's consent. [world.answered] sees to it that no commit is lost without it.
func (k *worker) Endangered(tenant string, _ lease.TXID) {
	w, h := k.world, k.world.history(tenant)
	w.logf("%s says that commits of %s may be missing", k.name, tenant)
	h.endangered = true
	if !h.accepted && len(w.removed) < 2 {
		w.fail("%w: %s gives up commits of %s without consent", ErrWrong, k.name, tenant)
	}
}

func (k *worker) Hurry(t *protocol.Tenure) {
	k.after(0, func() { t.Data.(*ledger).chore(lifecycle.Checkpoint) })
}

func (k *worker) Stopped(t *protocol.Tenure) {
	k.world.logf("%s stops writing %s", k.name, t.Tenant())
	t.Data.(*ledger).close()
}

func (k *worker) Answer(tenant string, t *protocol.Tenure, err error) {
	var l *ledger
	if t != nil {
		l = t.Data.(*ledger)
	}
	if errors.Is(err, protocol.ErrNoTenant) && k.astray {
		err = protocol.ErrUnavailable // only storage's identity can tell, which isn't simulated
	}
	if errors.Is(err, protocol.ErrNoTenant) && !k.world.history(tenant).doomed {
		k.world.fail("%s says that %s doesn't exist", k.name, tenant)
	}
	for _, fn := range k.waiting[tenant] {
		if t != nil && t.Unclaimed() {
			k.after(0, func() { t.Await(0, false, func(err error) { k.after(0, func() { fn(l, err) }) }) })
		} else {
			k.after(0, func() { fn(l, err) })
		}
	}
	delete(k.waiting, tenant)
}

func (k *worker) Count(e protocol.Event) {
	if e == protocol.Regroup {
		k.world.result.Swaps++
	}
	if e == protocol.Pull {
		k.world.result.Pulls++
	}
	if e == protocol.Unmarked {
		k.world.result.Fallbacks++
	}
}

func (k *worker) open(tenant string, fn func(*ledger, error)) {
	if l := k.ledgers[tenant]; (k.world.LateReplies || k.world.Orderly) && l != nil && !l.stopped && !l.tenure.Unclaimed() {
		fn(l, nil)
		return
	}
	k.waiting[tenant] = append(k.waiting[tenant], fn)
	k.node.Open(tenant)
}

// reach is open for an operation of a client's. It also waits until the ledger has been read, and a write until writes aren't held.
func (k *worker) reach(op *operation, fn func(*ledger, error)) {
	k.open(op.history.name, func(l *ledger, err error) {
		if err != nil {
			fn(nil, err)
			return
		}
		l.open(func(err error) {
			if err != nil || op.posting == 0 {
				fn(l, err)
			} else {
				l.whenWritable(func() { fn(l, nil) })
			}
		})
	})
}
