package migrate

import (
	"context"
	"testing"

	"paddock/api"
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
