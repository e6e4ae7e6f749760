// Package sim runs Paddock's production decision code (the lease protocol, a tenant's life, routing, the stores'
// quorum and the receipt book) on a fake network, fake disks and fake time, under faults drawn from a seed.
// It checks what clients are told against the promises. A seed always gives the same run.
package sim

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
	"paddock/internal/worker/replication/protocol"
	"paddock/internal/worker/tenant/lifecycle"
)

// ErrWrong marks a broken promise of safety, as opposed to one of time.
var ErrWrong = errors.New("wrong answer")

// A Result describes a run.
type Result struct {
	Operations, Faults, Takeovers int
	Relays, Delegations           int
	Attempts                      int                         // by routers, with their questions of who writes
	Pulls                         int                         // takeovers from a writer that crawls
	Swaps                         int                         // of a standby for a buddy
	Losses                        int                         // tenants that lost commits, once the operator had accepted that
	Returns                       int                         // of a directory that a tenant waited for
	Holes                         int                         // times that a log's loss was one that a start might notice
	Proofs                        int                         // times that a restarted node counted, because it had proved its disk
	Fallbacks                     int                         // from a full head to commits on two disks
	LateReplies                   int                         // from storage, to heads that had taken effect
	Left                          [lifecycle.Handover + 1]int // tenures that drained and left, by their reason
	Transactions                  int                         // whose COMMIT the writer itself answered
	Leased, Excused               int                         // statements that were answered with no confirmation; and late ones, with both clocks frozen
	Borrowed, LentCommits         int                         // requests that borrowers answered, and the commits of their callers
	Digest                        uint64                      // of every message sent, to show that a run repeats
}

// A world is one run.
type world struct {
	rand   *rand.Rand
	trace  io.Writer
	now    time.Duration
	events events
	serial int
	result Result
	err    error

	scenario
	weather
	workers   []*worker
	entrances []*worker // those that clients try when they know no writer
	stores    []*store
	callers   []*caller
	borrowing []*borrowingCaller
	byName    map[string]*process
	cut       map[[2]string]bool  // from, to
	beatsOnly map[[2]string]bool  // the links that pass nothing but heartbeats
	files     []map[string][]byte // receipt sections by checkpoint; storage's files are not simulated
	tenants   []*history
	clients   int // with an operation under way
	messages  int // that have been sent
	calm      bool
	convicted map[string]bool // the workers that have ever been out for being slow
	victims   []string        // the nodes that a fault has hit
	removed   []string
	ousted    []*worker // whose loss was accepted while they ran
	spoiled   int       // how many times a worker has lost its disk, or been removed
	strangers int       // how many times a worker has started with another directory, and kept its own
	bucket    bucket    // which the stores only pass calls to, if the weather says so
	notes     map[noteName]protocol.Offset
	elsewhere bucket // the wrong storage, which has no heads
}

// A scenario is what a run is told, beside its seed.
type scenario struct {
	// Each worker knows only those that started before it, until it meets the others or a fault spreads the news.
	unannounced bool
	// A start notices the holes in its log, and takes them for damage.
	noticed bool
	// The number of stores, if that is not three.
	groupSize int
	// The operator accepts any loss of stores' directories.
	consents bool
	// Commits wait for all three members, unless the seed makes that fickle.
	fullHeads bool
	// Half of the attempts go through another worker, as in a large fleet.
	relays bool
	// The weather is Orderly.
	orderly bool
	// A script sets the weather and schedules the faults, which leaves the seed only the timing.
	script *script
}

type script struct {
	weather weather
	faults  func(*world)
}

// Run simulates one seed, and returns the first broken promise. With trace, it writes what happens.
func Run(seed uint64, trace io.Writer) (Result, error) { return scenario{}.run(seed, trace) }

func (s scenario) run(seed uint64, trace io.Writer) (Result, error) {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, byName: map[string]*process{}, cut: map[[2]string]bool{}, bucket: bucket{}, elsewhere: bucket{}}
	if s.script == nil {
		s.script = &script{drawWeather(w.rand), (*world).scheduleFaults}
		s.script.weather.Orderly = s.orderly
		s.script.weather.FullHeads, s.script.weather.Fickle = s.fullHeads, s.fullHeads && seed%3 == 0
	}
	w.scenario, w.weather, w.notes = s, s.script.weather, map[noteName]protocol.Offset{}
	w.beatsOnly, w.convicted = map[[2]string]bool{}, map[string]bool{}
	w.logf("%+v", w.weather)
	w.build()
	if !w.unannounced {
		for _, k := range w.workers {
			k.readFleet() // the coordinator tells the first of those that started later
		}
	}

	w.runFor(time.Second)
	for i := range w.Clients {
		w.startClient(i)
	}
	for i := range w.StockClients {
		w.startStockClient(100 + 2*i) // even, so with keys as a worker makes them
	}
	if w.ReadLeases {
		w.startCallers()
	}
	if w.Loans {
		w.startBorrowingCallers()
	}
	w.script.faults(w)
	w.poll()
	w.runFor(w.Duration)

	w.heal()
	w.mendLosses()
	w.expect("every request is answered", promisedWait, func() bool { return w.clients == 0 })
	for _, h := range w.tenants {
		w.startOperation(w.Clients, h, false, func() {})
	}
	w.expect("every tenant is served", promisedWait, func() bool { return w.clients == 0 })
	w.expect("every search for a writer ends", promisedWait, w.searchesEnded)
	w.expect("every tenant goes cold and leaves nothing behind", 40*time.Second, w.empty)
	for _, h := range w.tenants {
		w.startOperation(w.Clients, h, false, func() {})
	}
	w.expect("every cold tenant opens", promisedWait, func() bool { return w.clients == 0 })
	return w.result, w.err
}

func (w *world) build() {
	for i := range cmp.Or(w.groupSize, voting.Holding) {
		w.stores = append(w.stores, newStore(w, i))
	}
	for i := range w.Workers {
		w.workers = append(w.workers, newWorker(w, i))
	}
	w.entrances = w.workers
	for i := range w.Tenants {
		h := &history{name: fmt.Sprint("t", i), writer: map[int]string{}}
		w.tenants = append(w.tenants, h)
		created := storage.State{Promised: 1, Head: lease.Head{Version: lease.Version{Lease: 1}}}
		w.bucket[h.name] = object{State: created}
		for _, s := range w.stores {
			s.disk.table.Put(h.name, storage.State{}, created)
			s.disk.table.Sync()
		}
	}
	for _, s := range w.stores {
		s.start()
	}
	for _, k := range w.workers {
		k.start()
	}
}

func (w *world) empty() bool {
	for _, k := range w.workers {
		if k.up {
			if s := k.node.Status(); s.Writing+s.StandingBy > 0 || slices.ContainsFunc(k.opened, func(l *ledger) bool { return !l.life.freed || !l.life.State().Quiet() }) {
				return false
			}
		}
	}
	return true
}

func (w *world) runFor(d time.Duration) {
	for end := w.now + d; w.err == nil && len(w.events) > 0 && w.events[0].at <= end; {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
}

func (w *world) expect(what string, within time.Duration, done func() bool) {
	for end := w.now + within; w.err == nil && !done(); w.runFor(200 * time.Millisecond) {
		if w.now > end {
			w.fail("after the faults ended, %v were not enough: %s", within, what)
		}
	}
}

func (w *world) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %w", w.now, fmt.Errorf(format, args...))
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) after(d time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, run})
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// send delivers a message, unless the weather or a partition gets in the way. A client has no
// process, and the empty name.
func (w *world) send(from, to string, content []byte, deliver func()) (arrives bool) {
	w.messages++
	w.result.Digest = xxh3.HashSeed(content, w.result.Digest+uint64(w.now))
	if link := [2]string{from, to}; w.cut[link] || w.beatsOnly[link] || !w.calm && w.chance(w.Loss) {
		return false
	}
	delay := 100*time.Microsecond + w.upTo(w.Jitter) + w.linkDelayOf(from) + w.linkDelayOf(to)
	if !w.calm && w.chance(w.Stragglers) {
		delay += w.upTo(5 * time.Second)
	}
	arrive := func() {
		if p := w.byName[to]; p == nil {
			deliver()
		} else {
			p.run(deliver)
		}
	}
	w.after(delay, arrive)
	if !w.calm && w.chance(w.Repeats) {
		w.after(delay+w.upTo(2*time.Second), arrive)
	}
	return true
}

type event struct {
	at     time.Duration
	serial int
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
