package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type testFleet struct {
	workers map[string]*Replicator
	opened  chan *Tenure
}

func startFleet(t *testing.T, names []string, tenants ...string) testFleet {
	return startFleetOn(t, memory.New(), names, tenants...)
}

func startFleetOn(t *testing.T, heads storage.Storage, names []string, tenants ...string) testFleet {
	net := peertest.New(t)
	for _, tenant := range tenants {
		_, err := storage.Update(t.Context(), heads, tenant, func(_ lease.Number, h lease.Head) (lease.Head, error) { return h, nil })
		must(t, err)
	}
	f := testFleet{map[string]*Replicator{}, make(chan *Tenure, 16)}
	var fleet []Worker
	for _, name := range names {
		r, err := Start(Config{
			Node: name, Domain: name, Dir: t.TempDir(), LogBytes: 256 << 20, Peers: net.Start(name), Storage: heads,
			Opened: func(t *Tenure) { f.opened <- t },
		})
		must(t, err)
		t.Cleanup(func() { must(t, r.Close()) })
		f.workers[name], fleet = r, append(fleet, Worker{Name: name, Domain: name, Up: true})
	}
	for _, r := range f.workers {
		r.SetFleet(fleet, nil)
	}
	return f
}

func TestAnAnswerLeavesOutsideTheMutex(t *testing.T) {
	a := startFleet(t, []string{"a", "b"}, "acme").workers["a"]
	tenure, err := a.Open(t.Context(), "acme")
	must(t, err)
	must(t, tenure.Append(1, []byte("one")))
	writing := make(chan int)
	tenure.Then(Recipient{}, 1, true, time.Minute, func(lease.Condition, error) {
		status := a.Status() // which takes the mutex
		go func() { writing <- status.Writing }()
	})
	if got := <-writing; got != 1 {
		t.Errorf("it writes %d tenants", got)
	}
}

func TestLogSurvivesItsWriter(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f := startFleet(t, []string{"a", "b", "c"}, "acme")
	workers, opened := f.workers, f.opened
	if _, err := workers["a"].Open(ctx, "nobody"); !errors.Is(err, ErrNoTenant) {
		t.Errorf("opening an unknown tenant gave %v", err)
	}

	first, err := workers["a"].Open(ctx, "acme")
	must(t, err)
	<-opened
	record := func(txid lease.TXID) string { return fmt.Sprint(txid, strings.Repeat("x", int(txid)*100)) }
	for txid := range lease.TXID(300) {
		must(t, first.Append(txid+1, []byte(record(txid+1))))
	}
	must(t, first.Await(ctx, 300, true))
	must(t, first.Publish(ctx, lease.Content{TXID: 100}))
	var elsewhere *Elsewhere
	if _, err := workers["b"].Open(ctx, "acme"); !errors.As(err, &elsewhere) || elsewhere.Route.Writer != "a" {
		t.Errorf("opening it on another worker gave %v", err)
	}

	must(t, errors.Join(workers["a"].Close(), workers["a"].cfg.Peers.Close()))
	if err := first.Append(301, nil); !errors.Is(err, ErrStopped) {
		t.Errorf("appending after Close gave %v", err)
	}
	second := <-opened // nobody asks for it
	must(t, second.Await(ctx, 300, false))
	next := second.Head().TXID + 1
	must(t, second.Records(next-1, second.Last(), func(txid lease.TXID, got []byte) error {
		if txid != next || string(got) != record(txid) {
			return fmt.Errorf("got a record of %d bytes as txid %d, want txid %d", len(got), txid, next)
		}
		next++
		return nil
	}))
	if second.Head().TXID != 100 || next != 301 {
		t.Errorf("the new writer has the txids (%d, %d), want (100, 301)", second.Head().TXID, next)
	}
}

// sparingStorage refuses the reads that may be put off, once it is overloaded.
type sparingStorage struct {
	storage.Storage
	overloaded atomic.Bool
}

func (s *sparingStorage) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if s.overloaded.Load() && slices.Contains(opts, storage.Deferrable) {
		return storage.State{}, errors.New("overloaded")
	}
	return s.Storage.Read(ctx, name, opts...)
}

func TestAnOpenStartsWithAReadThatMayBePutOff(t *testing.T) {
	heads := &sparingStorage{Storage: memory.New()}
	a := startFleetOn(t, heads, []string{"a", "b"}, "acme").workers["a"]
	heads.overloaded.Store(true)
	if _, err := a.Open(t.Context(), "acme"); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v, want %v", err, ErrUnavailable)
	}
}

func TestEachNoteIsBeyondEveryEarlierCopyOfAQuietLogAndOnDisk(t *testing.T) {
	a := startFleet(t, []string{"a"}).workers["a"]
	for range 3 {
		copied := a.log.End()
		noted, err := a.Grow(t.Context())
		if must(t, err); noted <= copied || noted > a.onDisk.Load() {
			t.Errorf("the note has %d, a copy ends at %d, and the disk at %d", noted, copied, a.onDisk.Load())
		}
	}
}
