package store

import (
	"errors"
	"testing"

	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/storage/storagetest"
)

func TestAGroupThatLacksACallsMarkChangesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.fill(0, 2)
	missing := watermark.Mark{Name: tenant(1), Version: storagetest.Head(2, 1).Version}
	ctx, held := t.Context(), r.Holding(watermark.NewSet(r.GroupOf, missing, nil))
	_, claim := held.Claim(ctx, tenant(0), 5)
	_, read := held.Read(ctx, "absent")
	_, hint := held.Read(ctx, tenant(0))
	_, list := held.List(ctx, storage.Query{Limit: 10})
	_, leases := held.Leases(ctx, nil)
	_, files := held.ListFiles(ctx, tenant(0))
	for call, err := range map[string]error{
		"claim": claim, "read of no tenant": read, "read": hint, "listing": list, "listing of leases": leases, "listing of files": files,
		"publish":  held.Publish(ctx, tenant(0), storagetest.Head(5, 1)),
		"deletion": held.DeleteFiles(ctx, tenant(0), 5, []string{"1-a"}),
	} {
		if !errors.Is(err, watermark.Missing{Mark: missing}) {
			t.Errorf("a %s got %v", call, err)
		}
	}
	if state, err := r.Read(t.Context(), tenant(0)); err != nil || state.Promised != 1 {
		t.Errorf("the tenant has %+v, %v", state, err)
	}
	r.check(2)
}

func TestAMarkThatOneStoreHasMissedExposesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	must(t, r.cleanStops[first[0]]())
	r.stop(first[0])
	head := storagetest.Head(2, 1)
	must(t, r.Publish(t.Context(), "mark", head))
	r.start(first[0])
	marks := watermark.NewSet(r.GroupOf, watermark.Mark{Name: "mark", Version: head.Version}, nil)
	fresh := r.newClient("fresh").Holding(marks) // which has nothing against that store
	for i := range 30 {
		must(t, fresh.Publish(t.Context(), tenant(i), head))
	}
}

func TestAMarkInASealedSlotHoldsUpNoOtherTenant(t *testing.T) {
	t.Parallel()
	r, head := newRig(t, first), storagetest.Head(1, 1)
	batch, numbers := firstBatch(t, 1)
	sealed := watermark.Mark{Name: tenant(numbers[0]), Version: head.Version}
	must(t, r.Publish(t.Context(), sealed.Name, head))
	r.seal(batch)
	must(t, r.Holding(watermark.NewSet(r.GroupOf, sealed, nil)).Publish(t.Context(), ".pinned", head))
}
