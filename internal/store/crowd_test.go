package store

import (
	"context"
	"testing"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/storage/storagetest"
)

func TestOnlyWritesInACrowdAreUnhurried(t *testing.T) {
	t.Parallel()
	var c crowd
	wake := pace.WithRank(t.Context(), pace.Wake)
	brief := func(ctx context.Context, at time.Duration) bool {
		defer c.leave()
		return c.enter(ctx, at)
	}
	if brief(wake, 1) || c.enter(wake, 2) {
		t.Error("writes that come one after another are unhurried")
	}
	if !brief(wake, 3) || brief(t.Context(), 4) {
		t.Error("of writes that overlap, just a wake's should be unhurried")
	}
	if c.leave(); !brief(wake, 5) || brief(wake, 5+crowdLasts) {
		t.Error("a crowd should last for a moment")
	}
}

func TestUnhurriedWritesAreKept(t *testing.T) {
	t.Parallel()
	const tenants = 300
	r := newRig(t, first)
	r.each(0, tenants, func(ctx context.Context, i int) error {
		ctx = pace.WithRank(ctx, pace.Background)
		if err := r.PutFile(ctx, tenant(i), 1, "1-a", content(i)); err != nil {
			return err
		}
		return r.Publish(ctx, tenant(i), storagetest.Head(1, uint64(i)))
	})
	for _, store := range first {
		r.stop(store)
	}
	for _, store := range first {
		r.start(store)
	}
	r.check(tenants)
}
