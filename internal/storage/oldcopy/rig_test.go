package oldcopy

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/storage/storagetest"
)

var (
	must    = storagetest.Must
	errDown = errors.New("down")
)

// A fleet is some workers' guards, on real connections.
type fleet struct {
	t       testing.TB
	network *peertest.Network
}

func newFleet(t testing.TB) fleet { return fleet{t, peertest.New(t)} }

// A worker is a guard, and its [Cluster].
type worker struct {
	*Guard
	topology *watermark.Topology
	running  sync.WaitGroup
	stop     func()
}

// open returns a guard that makes no rounds of its own, and that knows of those other workers.
func (f fleet) open(name, dir string, s storage.Storage, others ...string) *worker {
	ctx, cancel := context.WithCancel(context.Background())
	w, peers := new(worker), f.network.Start(name)
	var all []watermark.Worker
	for _, other := range others {
		all = append(all, watermark.Worker{Name: other, Prompt: true})
	}
	w.topology = watermark.NewTopology(watermark.Worker{Name: name}, all)
	var err error
	if w.Guard, err = Open(ctx, Config{Worker: name, Storage: s, Cluster: w, Peers: peers, Dir: dir, Logger: slog.New(slog.DiscardHandler)}); err != nil {
		f.t.Fatal(err)
	}
	w.stop = sync.OnceFunc(func() {
		cancel()
		w.running.Wait()
		peers.Close()
		w.state.Close()
		w.frontier.disk.Close()
	})
	f.t.Cleanup(w.stop)
	return w
}

// start returns a guard that runs until it is stopped.
func (f fleet) start(name, dir string, s storage.Storage, others ...string) *worker {
	w := f.open(name, dir, s, others...)
	w.running.Go(w.Run)
	return w
}

func (*worker) Identify() error                        { return nil }
func (*worker) Passed()                                {}
func (*worker) CachedRecord() (watermark.Mark, string) { return watermark.Mark{}, "" }
func (*worker) GivenUp() ([]string, bool)              { return nil, true }
func (w *worker) Topology() *watermark.Topology        { return w.topology }
func (*worker) Enrolment(name string) string           { return storage.EnrolmentPrefix + name }
func (*worker) RenewalDue() bool                       { return false }
func (*worker) BeginRenewal() func(context.Context, lease.Head) {
	return func(context.Context, lease.Head) {}
}

// call makes one through the guard.
func (w *worker) call(name string) error {
	_, err := w.Storage().Read(w.ctx, name)
	return err
}

// callAfterOutage passes over the failure of a shared read that began during the outage.
func (w *worker) callAfterOutage(name string) error {
	for {
		if err := w.call(name); !errors.Is(err, errDown) {
			return err
		}
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// twoGroups keeps the tenants whose names have "far" in a second group.
type twoGroups struct {
	storage.Storage
	later   storage.Storage
	down    [2]atomic.Bool // by group
	version atomic.Uint64
}

func newGroups() *twoGroups { return &twoGroups{Storage: memory.New(), later: memory.New()} }

func (*twoGroups) ReadMap(context.Context) error { return nil }
func (g *twoGroups) MapVersion() uint64          { return g.version.Load() }
func (*twoGroups) GroupOf(name string) int       { return strings.Count(name, "far") }

func (g *twoGroups) of(name string) storage.Storage {
	return []storage.Storage{g.Storage, g.later}[g.GroupOf(name)]
}

func (g *twoGroups) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if g.down[g.GroupOf(name)].Load() {
		return storage.State{}, errDown
	}
	return g.of(name).Read(ctx, name, opts...)
}

func (g *twoGroups) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	return g.of(name).Publish(ctx, name, head, opts...)
}

// swappable is storage whose reads can be turned to a copy beneath a worker. That lacks only the last version of each head.
type swappable struct {
	storage.Storage
	swapped atomic.Bool
}

func (s *swappable) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := s.Storage.Read(ctx, name, opts...)
	if s.swapped.Load() && state.Head.Seq > 0 {
		state.Head.Seq--
	}
	return state, err
}

func (s *swappable) Claim(context.Context, string, lease.Number) (lease.Head, error) {
	s.swapped.Store(true)
	return lease.Head{}, nil
}

// counted returns storage that counts its calls.
func counted(s storage.Storage, calls *atomic.Int64) storage.Storage {
	return storage.Intercept(s, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		calls.Add(1)
		return run(ctx)
	})
}
