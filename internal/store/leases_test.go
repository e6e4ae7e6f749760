package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
)

func coldHead(seq uint64) lease.Head {
	head := storagetest.Head(1, seq)
	head.Members = nil
	return head
}

// giveHeads gives a store that is stopped these heads of a name, in turn.
func (r *rig) giveHeads(store, name string, heads ...lease.Head) {
	d, err := disk.Open(r.path(store), "store "+store+" (group a,b,c; first group a,b,c)", slog.Default())
	must(r, err)
	for _, head := range heads {
		d.PutState(name, d.State(name), storage.State{Promised: head.Lease, Head: head})
	}
	must(r, errors.Join(d.Sync(), d.Close()))
}

func (r *rig) leased() (names []string) {
	leases, err := r.Leases(r.Context())
	must(r, err)
	for _, e := range leases {
		names = append(names, e.Name)
	}
	return names
}

func (r *rig) indexed() (rows int) {
	m := r.known.Load()
	for g, group := range m.Groups {
		must(r, r.eachRow(r.Context(), group, query{table: disk.Leases, limit: pageRows, slots: m.Owned(g)}, func([]row, bool) bool {
			rows++
			return true
		}))
	}
	return rows
}

func TestTheIndexComesToHoldOnlyOpenTenantsThroughAMoveAndALostDisk(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	r.each(0, 300, func(ctx context.Context, i int) error { return r.Publish(ctx, tenant(i), storagetest.Head(1, 1)) })
	r.each(10, 300, func(ctx context.Context, i int) error { return r.Publish(ctx, tenant(i), coldHead(2)) })
	check := func() {
		if got := r.leased(); len(got) != 10 || got[0] != tenant(0) || got[9] != tenant(9) {
			t.Fatalf("the open tenants are %q", got)
		}
	}
	r.wipe("a")
	check()
	r.awaitUp()
	must(t, r.AddGroup(t.Context(), second))
	r.await("the move, and the cold tenants to leave the index", func() bool {
		check()
		must(t, r.ReadMap(t.Context()))
		m := r.known.Load()
		return len(m.Owed(1))+len(m.Arriving(1)) == 0 && r.indexed() == 10
	})
}

func TestALeaseThatIsNotListedIsFoundByNoLaterClaim(t *testing.T) {
	t.Parallel()
	r, open := newFoundedRig(t), storagetest.Head(1, 1)
	r.awaitUp()
	for _, store := range first {
		r.stop(store)
	}
	r.giveHeads("a", "t", open, coldHead(2))
	r.giveHeads("b", "t", open)
	r.start("a")
	r.start("c")
	listed := slices.Contains(r.leased(), "t")
	r.stop("a")
	r.start("b")
	head, err := storage.Update(t.Context(), r.Client, "t", func(_ lease.Number, found lease.Head) (lease.Head, error) { return found, nil })
	if must(t, err); !listed && !head.Cold() {
		t.Errorf("the claim found %+v", head)
	}
}

func TestALeaseThatOnlyAStoreWhichIsBehindListsIsLeftOut(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	must(t, r.Publish(t.Context(), "t", coldHead(2)))
	e := storage.Entry{Name: "t", Head: storagetest.Head(1, 1)}
	if must(t, r.resolve(t.Context(), &e)); !e.Head.Cold() {
		t.Errorf("got %+v", e)
	}
}
