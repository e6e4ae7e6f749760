package admin

import (
	"context"
	"testing"
	"testing/synctest"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/provision"
)

// withStray is storage in which a head has reached only one store. Reads see it, and claims don't.
type withStray struct {
	storage.Storage
	stray lease.Head
}

func (s *withStray) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := s.Storage.Read(ctx, name, opts...)
	return state.Merge(storage.State{Promised: s.stray.Lease, Head: s.stray}), err
}

func TestWhatIsSaidOfAStrayHeadStaysTrue(t *testing.T) {
	exists := map[string]func(context.Context, *Tenants) bool{
		"show": func(ctx context.Context, tenants *Tenants) bool {
			_, err := tenants.Show(ctx, "a")
			return api.CodeOf(err) != api.TenantNotFound
		},
		"sleep": func(ctx context.Context, tenants *Tenants) bool {
			_, err := tenants.Sleep(ctx, "a")
			return api.CodeOf(err) != api.TenantNotFound
		},
		"create": func(ctx context.Context, tenants *Tenants) bool {
			_, err := tenants.Create(ctx, "a", api.CreateTenant{})
			return err == nil || api.CodeOf(err) == api.AlreadyExists
		},
	}
	for call, says := range exists {
		for _, c := range []struct{ deleted, claimed bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			synctest.Test(t, func(t *testing.T) {
				ctx, heads := t.Context(), &withStray{Storage: memory.New()}
				heads.stray = lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Tenant: lease.NewTenantID(), Born: 1}
				if c.deleted {
					_ = heads.Publish(ctx, "a", heads.stray) // memory never fails
					heads.stray.Seq, heads.stray.Deleted = 2, true
				}
				if c.claimed { // by a worker that then died
					_, _ = heads.Claim(ctx, "a", 2)
				}
				said := says(ctx, &Tenants{Storage: heads, Provisioner: provision.New(heads, pagestest.NewCache(t, heads), "", nil)})
				if head, err := heads.Claim(ctx, "a", 99); err != nil || head.Exists() != said {
					t.Errorf("%s with %+v said that the tenant exists: %v; a claim then found %+v, %v", call, c, said, head, err)
				}
			})
		}
	}
}
