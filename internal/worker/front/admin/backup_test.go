package admin

import (
	"context"
	"sync/atomic"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/tenant/provision"
)

// loneHead is storage whose first read finds a head that has reached one store, and loses to a later claim.
type loneHead struct {
	storage.Storage
	head lease.Head
	read *atomic.Bool
}

func (s loneHead) Read(ctx context.Context, name string) (storage.State, error) {
	if !s.read.Swap(true) {
		return storage.State{Promised: s.head.Lease, Head: s.head}, nil
	}
	return s.Storage.Read(ctx, name)
}

func TestABackupGetsNoColdHeadThatWasOnlyRead(t *testing.T) {
	settled := lease.Head{Version: lease.Version{Lease: 2, Seq: 1}, Tenant: lease.NewTenantID(), Content: lease.Content{TXID: 3}}
	lone := settled
	lone.Lease, lone.TXID = 1, 4
	s := loneHead{memory.New(), lone, new(atomic.Bool)}
	storagetest.Must(t, s.Publish(t.Context(), "acme", settled))
	stored, err := (&Tenants{Storage: s, Provisioner: provision.New(s, nil, "", nil)}).Capture(t.Context(), "acme")
	if got := lease.ReadHead(wire.NewReader(stored.Head)); err != nil || got.TXID != settled.TXID {
		t.Errorf("it got %+v, %v", got, err)
	}
}
