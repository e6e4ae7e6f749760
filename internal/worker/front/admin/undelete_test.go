package admin

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"paddock/api"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/provision"
)

func TestAnUndeleteThatRacesADeletionRevivesNoEarlierTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, heads := t.Context(), memory.New()
		cache := pagestest.NewCache(t, heads)
		tenants := &Tenants{Pages: cache, Provisioner: provision.New(heads, cache, "", nil)}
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
