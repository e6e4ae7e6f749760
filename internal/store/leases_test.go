package store

import (
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
)

func coldHead() lease.Head {
	head := storagetest.Head(1, 2)
	head.Members = nil
	return head
}

// giveStates gives a store that is stopped each name's states, in turn.
func (r *rig) giveStates(store string, states map[string][]storage.State) {
	group := "a,b,c"
	if slices.Contains(second, store) {
		group = "d,e,f"
	}
	d, err := disk.Open(r.path(store), "store "+store+" (group "+group+"; first group a,b,c)", slog.Default())
	must(r, err)
	for name, each := range states {
		for _, state := range each {
			d.PutState(name, d.State(name), d.State(name).Merge(state))
		}
	}
	must(r, errors.Join(d.Sync(), d.Close()))
}

func (r *rig) leased() (names []string) {
	leases, err := r.Leases(r.Context(), nil)
	must(r, err)
	for _, e := range leases {
		names = append(names, e.Name)
	}
	return names
}

// indexed lists as a client does, since a group hears of its last slots a moment after the first group's map has them.
func (r *rig) indexed() int {
	all, err := gather(r.Context(), r.Client, everySlot, func(ctx context.Context, group []string, owned []int) (keys []string, err error) {
		err = r.eachRow(ctx, group, query{table: disk.Leases, limit: pageRows, slots: owned}, func(copies []row, _ bool) bool {
			keys = append(keys, copies[0].key)
			return true
		})
		return keys, err
	})
	must(r, err)
	return len(all)
}

func TestTheIndexComesToHoldOnlyOpenTenantsThroughAMoveAndALostDisk(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	r.each(0, 300, func(ctx context.Context, i int) error { return r.Publish(ctx, tenant(i), storagetest.Head(1, 1)) })
	r.each(10, 300, func(ctx context.Context, i int) error { return r.Publish(ctx, tenant(i), coldHead()) })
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
	r.giveStates("a", map[string][]storage.State{"t": {{Promised: 1, Head: open}, {Head: coldHead()}}})
	r.giveStates("b", map[string][]storage.State{"t": {{Promised: 1, Head: open}}})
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
	must(t, r.Publish(t.Context(), "t", coldHead()))
	e := storage.Entry{Name: "t", Head: storagetest.Head(1, 1)}
	if must(t, r.resolve(t.Context(), &e)); !e.Head.Cold() {
		t.Errorf("got %+v", e)
	}
}

// Each store may have missed a tenant's lease, its cold head, or a rival's claim, in every combination.
func TestALeaseIsLeftOutOnlyOnceAQuorumHasItsColdHead(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	r := newFoundedRig(t)
	r.awaitUp()
	r.all(first, r.stop)
	calls := []storage.State{{Promised: 1, Head: storagetest.Head(1, 1)}, {Promised: 1, Head: coldHead()}, {Promised: 2}}
	const tenants = 1 << 9
	for s, store := range first {
		states := map[string][]storage.State{}
		for i := range tenants {
			for c, call := range calls {
				if i>>(3*s+c)&1 == 1 {
					states[tenant(i)] = append(states[tenant(i)], call)
				}
			}
		}
		r.giveStates(store, states)
	}
	r.all([]string{"a", "c"}, r.start)
	listed := r.leased()
	r.stop("a")
	r.start("b")
	r.each(0, tenants, func(ctx context.Context, i int) error {
		published := bits.OnesCount(uint(i&0o111)) >= 2
		head, err := storage.Update(ctx, r.Client, tenant(i), func(_ lease.Number, found lease.Head) (lease.Head, error) { return found, nil })
		if published && !head.Cold() && !slices.Contains(listed, tenant(i)) {
			t.Errorf("combination %03o was left out, and a claim found %+v", i, head)
		}
		return err
	})
}

func TestAColdHeadBehindARivalsClaimIsSettledBeforeItCounts(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	must(t, r.Publish(t.Context(), "t", coldHead()))
	_, err := r.Claim(t.Context(), "t", 2)
	must(t, errors.Join(err, r.resolve(t.Context(), &storage.Entry{Name: "t"})))
	if err := r.Publish(t.Context(), "t", storagetest.Head(2, 1)); !errors.Is(err, storage.ErrStale) {
		t.Errorf("the rival, which may have found the lease before that head, went on: %v", err)
	}
}
