package sim

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

// The weather is what a seed decides before its run: the cluster's shape, and how hostile it is.
type weather struct {
	Workers, Domains, Standbys, Tenants, Clients int
	Zones                                        int // over which the domains are spread, or 0 if those are flat
	StockClients                                 int // whose requests go through the workers' routers
	LogLimit                                     int64
	CheckpointEvery, IdleAfter, Think            time.Duration
	Jitter, Fsync, StorageDelay                  time.Duration
	Loss, Repeats, Stragglers                    float64 // shares of all messages
	Busy                                         float64 // the share of their cores that judged workers say is in use
	Duration, FaultEvery                         time.Duration
	SingleFault                                  bool // one fault in the whole run, so the time promise applies
	Healthy                                      bool // not even that one, but many moves
	SecondLoss                                   bool // two workers may lose their disks, which is beyond the fault model
	Strangers                                    bool // any workers may start with other directories, and later with their own
	Bucket                                       bool // storage is like S3
	Notes                                        bool // workers note in storage how far their logs are
	Marks                                        bool // workers hold a bucket to their marks
	Witnesses                                    bool // machines keep witnesses, by which a start can prove its disk
	Lapses                                       bool // workers' terms end now and then
	FullHeads                                    bool // commits wait for all three members
	Fickle                                       bool // and each worker is told otherwise now and then
	LateReplies                                  bool // from storage, during which requests go straight to an open tenant, as in package tenant
	Orderly                                      bool // tenants open, drain and leave as in package tenant, and operators ask them to
	ReadLeases                                   bool // callers with clocks run transactions in the write turn
	Loans                                        bool // and others have standbys borrow it
	Judged                                       bool // workers judge each other, and some limp
	ClocksRun                                    bool // through every pause, as when a process is starved
	LargeRecords                                 bool // some records fill a message
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func drawWeather(r *rand.Rand) weather {
	const ms = time.Millisecond
	w := weather{
		Workers: oneOf(r, 2, 3, 3, 4, 5), Standbys: oneOf(r, 1, 2, 2, 2), Tenants: oneOf(r, 1, 2, 4), Clients: oneOf(r, 2, 4, 6),
		LogLimit:        oneOf[int64](r, 8<<10, 64<<10, 1<<30),
		CheckpointEvery: oneOf(r, 100*ms, time.Second, 8*time.Second), IdleAfter: oneOf(r, 50*ms, 5*time.Second, 5*time.Second),
		Think:  oneOf(r, 50*ms, 200*ms, time.Second),
		Jitter: oneOf(r, 0, ms, 20*ms), Fsync: oneOf(r, 0, ms, 30*ms), StorageDelay: oneOf(r, 0, 0, 60*ms),
		Duration: 15 * time.Second, FaultEvery: oneOf(r, 300*ms, time.Second, 4*time.Second), SingleFault: r.IntN(5) == 0,
	}
	switch r.IntN(16) {
	case 0, 1: // more workers than one has buddies
		w.Workers, w.Tenants = 12, 6
	case 2: // more takeovers than may start at once
		w.Tenants, w.IdleAfter = 40, 5*time.Second
	}
	w.Bucket = r.IntN(3) == 0
	w.Witnesses = r.IntN(2) == 0
	w.StockClients = oneOf(r, 0, 1, 3)
	w.LargeRecords = w.LogLimit == 1<<30 && r.IntN(4) == 0
	w.Domains = oneOf(r, w.Workers, w.Workers, max(w.Workers-1, 2))
	w.Healthy = w.SingleFault && w.LogLimit > 8<<10 && r.IntN(3) == 0
	if !w.SingleFault {
		w.Loss, w.Repeats, w.Stragglers = oneOf(r, 0, 0, 0.01, 0.1), oneOf(r, 0, 0.05), oneOf(r, 0, 0.02)
		w.SecondLoss = w.Workers > 2 && r.IntN(6) == 0
		w.Strangers = r.IntN(6) == 0
	}
	return w
}

func (w *world) scheduleFaults() {
	if w.Orderly {
		if w.scheduleOrders(); w.Healthy { // its moves are orderly too
			return
		}
	}
	if w.SingleFault && !w.Healthy {
		w.after(w.upTo(2*time.Second), func() {
			oneOf(w.rand, w.kill, w.pause, w.isolate, w.cutLink, w.slowDisk, w.drain, w.loseDisk, w.cutOffStores)(20 * time.Second)
			w.result.Faults++
		})
		return
	}
	// Each run leaves some kinds out, so that the others come thick enough to meet.
	kinds := slices.DeleteFunc([]func(time.Duration){
		w.kill, w.killAll, w.pause, w.isolate, w.cutLink, w.split, w.slowDisk, w.drain, w.loseDisk, w.remove, w.strayClaim,
		w.brownOut, w.loseLaggard, w.cutOffStores, w.leap, w.delete, w.misplaceStorage, w.depose,
	}, func(func(time.Duration)) bool { return w.chance(0.4) })
	kinds = append(kinds, w.move)
	if w.Workers == 12 { // only an old lease swaps its standbys
		kinds = append(kinds, w.move, w.leap, w.leap)
	}
	if w.SecondLoss {
		kinds = append(kinds, w.loseMembers)
	}
	if w.Strangers {
		kinds = append(kinds, w.swapDirectories, w.swapDirectories)
	}
	if w.Witnesses {
		kinds = append(kinds, w.restartPair, w.restartPair)
	}
	if w.Lapses {
		kinds = append(kinds, w.lapse, w.lapse)
	}
	if w.FullHeads {
		kinds = append(kinds, w.blackOut, w.blackOut)
	}
	if w.LateReplies {
		kinds = append(kinds, w.changeAnyLate, w.changeAnyLate)
	}
	if w.ReadLeases {
		kinds = append(kinds, w.overtakeAny, w.overtakeAny, w.freezeCaller)
	}
	if w.Loans && !w.SingleFault {
		kinds = append(kinds, w.failAnyBorrower, w.failAnyBorrower)
	}
	if w.Judged {
		kinds = append(kinds, w.limp, w.limp, w.misjudge, w.misjudge)
	}
	if w.Healthy {
		kinds = []func(time.Duration){w.move}
	}
	var next func()
	next = func() {
		if !w.calm {
			oneOf(w.rand, kinds...)(w.upTo(oneOf(w.rand, 100*time.Millisecond, 2*time.Second, 6*time.Second)))
			w.result.Faults++
			w.after(w.upTo(2*w.FaultEvery), next)
		}
	}
	next()
}

func (w *world) processes() (all []*process) {
	for _, k := range w.workers {
		all = append(all, &k.process)
	}
	for _, s := range w.stores {
		all = append(all, &s.process)
	}
	return all
}

func (w *world) victim(what string) *process {
	p := oneOf(w.rand, w.processes()...)
	w.logf("FAULT %s %s", what, p.name)
	w.victims = append(w.victims, p.name)
	return p
}

func (w *world) restartAfter(p *process, d time.Duration) {
	if p.up {
		p.crash()
		w.after(d, func() { w.revive(p) })
	}
}

func (w *world) revive(p *process) {
	if !p.up && !slices.Contains(w.removed, p.name) {
		w.logf("%s starts", p.name)
		p.start()
	}
}

func (w *world) kill(d time.Duration) { w.restartAfter(w.victim("kill"), d) }

func (w *world) killAll(d time.Duration) {
	w.logf("FAULT power loss")
	for _, p := range w.processes() {
		w.cutPower(p, w.upTo(d))
	}
}

// brownOut slows every worker's disk, and then cuts their power or kills them. One may come back with a bad disk.
func (w *world) brownOut(d time.Duration) {
	w.logf("FAULT slow every worker's disk")
	for _, k := range w.workers {
		k.slowDisk = true
	}
	w.after(min(d, time.Second), func() {
		if w.calm {
			return
		}
		w.logf("FAULT power loss of the workers")
		for _, k := range w.workers {
			k.slowDisk = false
			oneOf(w.rand, w.cutPower, w.restartAfter)(&k.process, w.upTo(time.Second))
		}
		for w.chance(0.5) && w.spoil() {
			k := oneOf(w.rand, w.workers...)
			w.logf("FAULT lose the disk of %s", k.name)
			k.ageDisk()
		}
	})
}

// spoil says whether a worker may lose its disk: one in a run, as the fault model has it, or else two.
func (w *world) spoil() bool {
	if w.spoiled > 1 || w.spoiled == 1 && !w.SecondLoss {
		return false
	}
	w.spoiled++
	return true
}

func (w *world) loseDisk(d time.Duration) { w.loseDiskOf(w.victim("lose the disk of"), d) }

// loseLaggard lets one zone's stores fall behind. Then a store of a second loses its disk, and those of the third pause.
func (w *world) loseLaggard(d time.Duration) {
	i := w.rand.IntN(3)
	lost := &w.stores[(i+1)%3].process
	w.logf("FAULT the stores of zone %d lag, and then %s loses its disk and those of zone %d pause", i, lost.name, (i+2)%3)
	for _, behind := range w.storesIn(i) {
		for _, other := range slices.Concat(w.storesIn(i+1), w.storesIn(i+2)) {
			w.sever(behind, other, 3, d)
		}
	}
	w.after(d, func() {
		if w.calm {
			return
		}
		w.loseDiskOf(lost, 0)
		for _, paused := range w.storesIn(i + 2) {
			paused.pause()
			w.after(d, paused.resume)
		}
	})
}

// loseDiskOf takes a worker's disk if it may, and one store's at a time.
func (w *world) loseDiskOf(p *process, d time.Duration) {
	isStore, aged := p.name[0] == 's', func(s *store) bool { return s.aged }
	if !p.up || isStore && slices.ContainsFunc(w.stores, aged) || !isStore && !w.spoil() {
		return
	}
	w.restartAfter(p, min(d, time.Second))
	p.ageDisk()
}

// loseMembers empties or damages the disks of two members of a lease, once any third has had time to fall behind.
func (w *world) loseMembers(d time.Duration) {
	members := slices.Clone(w.heads(oneOf(w.rand, w.tenants...).name)[0].Members)
	if len(members) < 2 || w.spoiled > 0 {
		return
	}
	w.spoiled = 2
	w.rand.Shuffle(len(members), reflect.Swapper(members))
	w.logf("FAULT lose the disks of %v", members[:2])
	for _, lost := range members[:2] {
		k := w.worker(lost.Node)
		for _, third := range members[2:] {
			w.block(&k.process, &w.worker(third.Node).process, 500*time.Millisecond)
		}
		w.after(500*time.Millisecond, func() {
			w.restartAfter(&k.process, min(d, time.Second))
			k.ageDisk()
		})
	}
}

// remove declares a worker gone for good. It counts as a lost disk, and may live on a while.
func (w *world) remove(d time.Duration) {
	if !w.spoil() {
		return
	}
	k := oneOf(w.rand, w.workers...)
	w.logf("FAULT remove %s", k.name)
	w.removed = append(w.removed, k.name)
	w.announceFleet()
	w.after(d, func() { w.restartAfter(&k.process, 0) })
}

// leap puts some workers' clocks far ahead, which makes their leases old.
func (w *world) leap(time.Duration) {
	for _, k := range w.workers {
		if w.chance(0.7) {
			w.logf("FAULT the clock of %s leaps", k.name)
			k.epoch -= w.upTo(time.Minute)
		}
	}
}

func (w *world) announceFleet() {
	for _, k := range w.workers {
		k.after(w.upTo(time.Second), k.readFleet)
	}
}

func (w *world) drain(d time.Duration) {
	k := oneOf(w.rand, w.workers...)
	w.logf("FAULT drain %s", k.name)
	k.draining = true
	w.announceFleet()
	w.after(d, func() {
		k.draining = false
		w.announceFleet()
	})
}

func (w *world) pause(d time.Duration) {
	p := w.victim("pause")
	p.pause()
	w.after(d, p.resume)
}

func (w *world) slowDisk(d time.Duration) {
	p := w.victim("slow the disk of")
	p.slowDisk = true
	w.after(d, func() { p.slowDisk = false })
}

func (w *world) block(from, to *process, d time.Duration) {
	link := [2]string{from.name, to.name}
	w.cut[link] = true
	w.after(d, func() { delete(w.cut, link) })
}

// sever blocks what a sends to b if ways has bit 1, and what b sends to a if it has bit 2.
func (w *world) sever(a, b *process, ways int, d time.Duration) {
	if ways&1 != 0 {
		w.block(a, b, d)
	}
	if ways&2 != 0 {
		w.block(b, a, d)
	}
}

// isolate cuts a node off from all others, in one direction or both. Clients still reach it.
func (w *world) isolate(d time.Duration) {
	p, ways := w.victim("isolate"), 1+w.rand.IntN(3)
	for _, o := range w.processes() {
		w.sever(p, o, ways, d)
	}
}

// cutOffPair leaves two workers only each other and their clients.
func (w *world) cutOffPair(pair []*worker, d time.Duration) {
	for _, k := range pair {
		for _, o := range w.processes() {
			if o != &pair[0].process && o != &pair[1].process {
				w.sever(&k.process, o, 3, d)
			}
		}
	}
}

// cutOffStores leaves a worker in reach of the other workers, but of no store. Its health
// table gets the evidence that package isolation would gather.
func (w *world) cutOffStores(d time.Duration) { w.cutOffStoresFrom(oneOf(w.rand, w.workers...), d) }

func (w *world) cutOffStoresFrom(k *worker, d time.Duration) {
	ways := 1 + w.rand.IntN(3)
	w.logf("FAULT cut %s off from the stores", k.name)
	for _, s := range w.stores {
		w.sever(&k.process, &s.process, ways, d)
	}
	const round = timing.WitnessRound
	for at := round + w.upTo(2*round); at < d; at += round {
		w.after(at, func() {
			k.health.Witnessed(!w.calm)
			w.logf("%s is isolated: %v", k.name, k.health.Has(health.Isolated))
		})
	}
	w.after(d+w.upTo(time.Second), func() { k.health.Acquit() })
}

func (w *world) cutLink(d time.Duration) {
	a, b := w.victim("cut a link from"), w.victim("to")
	w.block(a, b, d)
	if w.chance(0.5) {
		w.block(b, a, d)
	}
}

func (w *world) split(d time.Duration) {
	all := w.processes()
	sides := w.rand.Uint64() % (1 << len(all))
	w.logf("FAULT split %b", sides)
	for i, a := range all {
		for j, b := range all {
			if sides>>i&1 != sides>>j&1 {
				w.block(a, b, d)
			}
		}
	}
}

// withLease runs fn on some worker, with some tenant's promised number.
func (w *world) withLease(what string, fn func(k *worker, tenant string, state storage.State)) {
	k, tenant := oneOf(w.rand, w.workers...), oneOf(w.rand, w.tenants...).name
	k.run(func() {
		heads{k}.Read(tenant, func(state storage.State, err error) {
			if err == nil {
				w.logf("FAULT %s %s by %s", what, tenant, k.name)
				fn(k, tenant, state)
			}
		})
	})
}

// depose cuts a writer off and replaces it. A client then writes to its successor, and reads from it.
func (w *world) depose(d time.Duration) {
	h := oneOf(w.rand, w.tenants...)
	head := w.heads(h.name)[0]
	if len(head.Members) < 2 {
		return
	}
	old, next := w.worker(head.Members[0].Node), w.worker(head.Members[1].Node)
	w.logf("FAULT %s replaces %s as the writer of %s", next.name, old.name, h.name)
	for _, o := range w.processes() {
		w.sever(&old.process, o, 3, d)
	}
	next.run(func() { next.node.Take(h.name, head.Lease) })
	client := 2*w.Clients + 1
	h.writer[client] = next.name
	w.startOperation(client, h, true, func() {
		h.writer[client] = old.name
		w.startOperation(client, h, false, func() {})
	})
}

// strayClaim is a takeover that dies after its first step.
func (w *world) strayClaim(time.Duration) {
	w.withLease("claim", func(k *worker, tenant string, state storage.State) {
		heads{k}.Claim(tenant, state.Promised+1, func(lease.Head, error) {})
	})
}

// delete asks some worker to delete the last tenant, unless that is the only one.
func (w *world) delete(time.Duration) {
	k, h := oneOf(w.rand, w.workers...), w.tenants[len(w.tenants)-1]
	if len(w.tenants) == 1 {
		return
	}
	k.run(func() {
		k.open(h.name, func(l *ledger, err error) {
			if err != nil {
				return
			}
			w.logf("FAULT delete %s by %s", h.name, k.name)
			h.doomed = true
			l.tenure.Delete(lease.Content{}, func(err error) { h.gone = h.gone || err == nil })
		})
	})
}

func (w *world) heal() {
	w.logf("HEAL")
	w.calm = true
	clear(w.cut)
	clear(w.beatsOnly)
	for _, k := range w.workers {
		k.draining, k.syncDelay, k.linkDelay = false, 0, 0
		k.health.Acquit()
		if k.up && (k.astray || slices.Contains(w.removed, k.name)) {
			k.crash()
		}
	}
	for _, p := range w.processes() {
		p.slowDisk = false
		p.resume()
		w.revive(p)
	}
	w.announceFleet()
}
