package cluster

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/stock"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// A stalledStorage holds its reads once it is told to, until they are released.
type stalledStorage struct {
	storage.Storage
	stalls   atomic.Bool
	released chan struct{}
}

func (s *stalledStorage) Read(ctx context.Context, name string, options ...storage.ReadOption) (storage.State, error) {
	if s.stalls.Load() {
		select {
		case <-s.released:
		case <-ctx.Done():
		}
	}
	return s.Storage.Read(ctx, name, options...)
}

func TestAClientsUseIsReportedUntilTheRecordHasIt(t *testing.T) {
	s := &stalledStorage{Storage: memory.New(), released: make(chan struct{})}
	r := open(t, join(t, "a", t.TempDir()), s)
	reported := func() string { return r.node.clientUses.report()[stock.LibSQL.Name].Tenant }
	s.stalls.Store(true)
	if !r.Refuses(stock.LibSQL, "acme") || reported() != "acme" {
		t.Fatalf("the use was allowed, or is reported for %q", reported())
	}
	close(s.released)
	for deadline := time.Now().Add(time.Minute); reported() != "" && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	other := open(t, join(t, "b", t.TempDir()), s)
	if use := other.Current().Clients[stock.LibSQL.Name].LastUse; use.Tenant != "acme" {
		t.Fatalf("the record has %+v", use)
	}
	if r.Refuses(stock.LibSQL, "later"); reported() != "" {
		t.Error("a second use within the hour is to be stored too")
	}
}
