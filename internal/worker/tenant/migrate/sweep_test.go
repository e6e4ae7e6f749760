package migrate

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// A meddling storage has something happen during each listing.
type meddling struct {
	storage.Storage
	happen func()
}

func (m meddling) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	m.happen()
	return m.Storage.List(ctx, q)
}

func TestASweepOutlastsOtherChangesOfTheClusterRecord(t *testing.T) {
	ctx := t.Context()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node, err := cluster.Join(cluster.Config{Name: "w0", Role: cluster.Worker, Dir: t.TempDir(), Listen: "127.0.0.1:0", Secret: []byte("a secret for tests only")})
	must(node, err)
	defer node.Close()
	records, err := node.OpenRecord(ctx, memory.New())
	must(records, err)
	f := New(Config{CheckRecord: neverRewound, Local: new(failingLocal), Peers: node.Peers(), Records: records, View: node.View, Sweeper: func() bool { return true }})
	f.Storage = meddling{memory.New(), func() {
		must(records.Update(ctx, func(r *cluster.Record) error { r.Draining = append(r.Draining, "w1"); return nil }))
	}}
	must(f.Sweep(ctx, api.Sweep{PerS: 1}))
	must(nil, f.sweep(ctx))
	if plan, err := f.freshPlan(ctx); err != nil || plan.SweepPerS != 0 {
		t.Errorf("got %+v, %v", plan, err)
	}
}

// A sweptFleet has tenants that are all behind. Its listings leave the heads unread.
type sweptFleet struct {
	failingLocal
	storage.Storage

	mu       sync.Mutex
	listings int
	orders   map[string]int
}

func (*sweptFleet) Membership(lease.Head) Membership { return Membership{} }
func (*sweptFleet) Progress(lease.Head) Progress     { return Progress{} }

func (s *sweptFleet) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	s.listings++
	page, err := s.Storage.List(ctx, q)
	for i, e := range page.Entries {
		page.Entries[i] = storage.Entry{Name: e.Name, Known: true}
	}
	return page, err
}

func (s *sweptFleet) Serve(_ context.Context, req *call.Request) (call.Answer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.orders[req.Tenant]++; !IsSweep(req) || req.Tenant == "busy" && s.orders["busy"] == 1 {
		return call.Answer{}, call.Refuse(api.Overloaded, "not now")
	}
	return call.Answer{Body: []byte("{}")}, nil
}

// dueForSweep returns a fleet whose plan asks for a sweep of those tenants.
func dueForSweep(t *testing.T, s *sweptFleet, router call.Server, names ...string) *Fleet {
	ctx := t.Context()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node, err := cluster.Join(cluster.Config{Name: "w0", Role: cluster.Worker, Dir: t.TempDir(), Listen: "127.0.0.1:0", Secret: []byte("a secret for tests only")})
	must(node, err)
	t.Cleanup(func() { _ = node.Close() })
	records, err := node.OpenRecord(ctx, memory.New())
	must(records, err)
	for _, name := range names {
		must(nil, s.Publish(ctx, name, lease.Head{Version: lease.Version{Lease: 1}, Deleted: name == "deleted"}))
	}
	f := New(Config{
		CheckRecord: neverRewound, Local: s, Storage: s, Router: router, Peers: node.Peers(), Records: records, View: node.View,
		Sweeper: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
	})
	must(f.store(ctx, func(p *Plan) error {
		p.Steps, p.SweepPerS = []Step{{Migration: api.Migration{Name: "1", SQL: "CREATE TABLE t(a)"}}}, 1000
		return nil
	}))
	return f
}

func TestASweepTriesAgainOnlyTheTenantsThatItMissed(t *testing.T) {
	ctx, s := t.Context(), &sweptFleet{Storage: memory.New(), orders: map[string]int{}}
	f := dueForSweep(t, s, s, "busy", "calm", "deleted")
	if err := f.sweep(ctx); err != nil {
		t.Fatal(err)
	}
	if plan, err := f.freshPlan(ctx); err != nil || plan.SweepPerS != 0 || s.listings != 1 || !maps.Equal(s.orders, map[string]int{"busy": 2, "calm": 1}) {
		t.Errorf("after %d listings and the orders %v: %+v, %v", s.listings, s.orders, plan, err)
	}
}

// A lateWriter hears of the plan only after the first order. Like any writer, it takes an order for the revision that it has.
type lateWriter struct {
	orders   int
	migrated bool
}

func (w *lateWriter) Serve(_ context.Context, req *call.Request) (call.Answer, error) {
	order, err := ReadOrder(req.Body)
	w.orders++
	if w.migrated = w.orders > 1; !w.migrated && order.Revision > 0 {
		err = errors.New("the tenant's writer hasn't heard of the latest migrations yet")
	}
	return call.Answer{Body: []byte("{}")}, err
}

func TestASweepTakesNoAnswerFromAWriterWithAnEarlierPlan(t *testing.T) {
	writer := new(lateWriter)
	f := dueForSweep(t, &sweptFleet{Storage: memory.New()}, writer, "acme")
	if err := f.sweep(t.Context()); err != nil || !writer.migrated {
		t.Errorf("it ended with its tenant behind, after %d orders: %v", writer.orders, err)
	}
}
