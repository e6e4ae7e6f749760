package admin

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/metered"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/provision"
)

func TestAnUndeleteThatRacesADeletionRevivesNoEarlierTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, heads := t.Context(), memory.New()
		cache := pagestest.NewCache(t, heads)
		tenants := &Tenants{Pages: cache, Provisioner: provision.New(heads, cache, "", nil), Record: func() *cluster.Record { return &cluster.Record{Retention: time.Hour} }}
		create := func() (remove func() error) {
			head, err := tenants.Provisioner.Empty(ctx, "a", nil)
			return func() error {
				head.Seq, head.Deleted, head.SweepAt = head.Seq+1, true, 1
				return errors.Join(err, heads.Publish(ctx, "a", head))
			}
		}
		if err := create()(); err != nil {
			t.Fatal(err)
		}
		removeLater := create()
		tenants.Storage = storage.Intercept(heads, func(ctx context.Context, c storage.Call, run func(context.Context) error) error {
			err := run(ctx)
			if c.Kind == "list" && err == nil {
				return removeLater()
			}
			return err
		})
		if revived, err := tenants.Undelete(ctx, "a", api.Undelete{}); api.CodeOf(err) != api.AlreadyExists {
			t.Fatalf("the first tenant came back as %+v (%v)", revived, err)
		}

		tenants.Storage = heads
		if _, err := tenants.Undelete(ctx, "a", api.Undelete{}); err != nil {
			t.Fatal(err)
		}
	})
}

// No janitor has made the deletion's record, so each of them sets out to.
func TestOneOfRivalUndeletesWinsRightAfterTheDeletion(t *testing.T) {
	for _, latency := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			ctx, heads := t.Context(), metered.New(memory.New(), latency, nil)
			cache := pagestest.NewCache(t, heads)
			tenants := &Tenants{Storage: heads, Pages: cache, Provisioner: provision.New(heads, cache, "", nil), Record: func() *cluster.Record { return &cluster.Record{Retention: time.Hour} }}
			head, err := tenants.Provisioner.Empty(ctx, "a", nil)
			head.Seq, head.Deleted, head.SweepAt = head.Seq+1, true, 1
			if err := errors.Join(err, heads.Publish(ctx, "a", head)); err != nil {
				t.Fatal(err)
			}
			var rivals sync.WaitGroup
			var winners atomic.Int64
			for i := range 5 {
				rivals.Go(func() {
					time.Sleep(time.Duration(i) * latency * 7 / 10)
					if _, err := tenants.Undelete(ctx, "a", api.Undelete{}); err == nil {
						winners.Add(1)
					} else if api.CodeOf(err) != api.AlreadyExists {
						t.Errorf("at %v a call: %v", latency, err)
					}
				})
			}
			rivals.Wait()
			if winners.Load() != 1 {
				t.Errorf("at %v a call, %d won", latency, winners.Load())
			}
		})
	}
}

func TestADeletedTenantEndsWithTodaysRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, heads, retention := t.Context(), memory.New(), 24*time.Hour
		cache := pagestest.NewCache(t, heads)
		tenants := &Tenants{Storage: heads, Pages: cache, Provisioner: provision.New(heads, cache, "", nil), Record: func() *cluster.Record { return &cluster.Record{Retention: retention} }}
		head, err := tenants.Provisioner.Empty(ctx, "a", nil)
		head.Seq, head.Deleted, head.SweepAt = head.Seq+1, true, 1
		if err := errors.Join(err, heads.Publish(ctx, "a", head)); err != nil {
			t.Fatal(err)
		}
		if kept, err := tenants.kept(ctx, "a"); len(kept) != 1 {
			t.Fatal(kept, err)
		}
		time.Sleep(12 * time.Hour)
		retention = time.Hour
		if list, err := tenants.Deleted(ctx, ""); err != nil || len(list.Tenants) > 0 {
			t.Errorf("it is listed as %+v, %v", list, err)
		}
		if _, err := tenants.Undelete(ctx, "a", api.Undelete{}); api.CodeOf(err) != api.TenantNotFound {
			t.Errorf("an undelete gave %v", err)
		}
		tenants.Refresh = func(context.Context) (*cluster.Record, error) { retention = 24 * time.Hour; return nil, nil }
		if _, err := tenants.Undelete(ctx, "a", api.Undelete{}); err != nil {
			t.Errorf("after a raise that the worker had missed, an undelete gave %v", err)
		}
	})
}
