package admin

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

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

func (s loneHead) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if !s.read.Swap(true) {
		return storage.State{Promised: s.head.Lease, Head: s.head}, nil
	}
	return s.Storage.Read(ctx, name, opts...)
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

func TestAStuckTakeoverHidesNoOtherTenantFromABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heads := &withStray{Storage: memory.New()}
		head := lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Tenant: lease.NewTenantID(), Members: []lease.Member{{Node: "w"}}}
		storagetest.Must(t, heads.Publish(t.Context(), "a", head))
		storagetest.Must(t, heads.Publish(t.Context(), "b", lease.Head{Version: lease.Version{Lease: 9}, Tenant: lease.NewTenantID()}))
		_, _ = heads.Claim(t.Context(), "a", 2) // memory never fails
		heads.stray = head
		heads.stray.Seq++
		list, err := (&Tenants{Storage: heads, Provisioner: provision.New(heads, nil, "", nil)}).ListStored(t.Context(), false, "", 0, false)
		if err != nil || len(list.Names) != 2 || list.Names[0].Head != nil || list.Names[1].Head == nil {
			t.Errorf("the listing is %+v, %v", list, err)
		}
	})
}
