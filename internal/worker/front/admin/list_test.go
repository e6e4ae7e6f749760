package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/provision"
)

func (s *withStray) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	page, err := s.Storage.List(ctx, q)
	for i, e := range page.Entries {
		if s.stray.Compare(e.Head.Version) > 0 {
			page.Entries[i].Head, page.Entries[i].Doubt = s.stray, storage.Lone
		}
	}
	return page, err
}

func TestAListingShowsNoHeadThatAClaimHasMissed(t *testing.T) {
	for _, c := range []struct{ open, takenOver, refused bool }{{}, {open: true, takenOver: true}, {open: true, refused: true}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, heads := t.Context(), &withStray{Storage: memory.New()}
			head := lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Tenant: lease.NewTenantID(), Born: 1}
			if c.open {
				head.Members = []lease.Member{{Node: "w"}}
			}
			_ = heads.Publish(ctx, "a", head) // memory never fails
			_, _ = heads.Claim(ctx, "a", 2)
			heads.stray = head
			heads.stray.Seq, heads.stray.Size, heads.stray.Deleted = 2, 4096, !c.open
			if c.takenOver {
				head.Lease = 2
				time.AfterFunc(time.Second, func() { _ = heads.Publish(ctx, "a", head) })
			}
			tenants := &Tenants{Storage: heads, Provisioner: provision.New(heads, pagestest.NewCache(t, heads), "", nil)}
			list, err := tenants.List(ctx, api.TenantFilter{}, 10)
			if c.refused && api.CodeOf(err) != api.Unavailable || !c.refused && (len(list.Tenants) != 1 || list.Tenants[0].SizeBytes != 0) {
				t.Errorf("with %+v the listing is %+v, %v", c, list, err)
			}
		})
	}
}

func TestAListingGetsPastAnyNumberOfDeletedTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, heads := t.Context(), memory.New()
		for i := range 3000 {
			head := lease.Head{Version: lease.Version{Lease: 1}, Tenant: lease.NewTenantID(), Deleted: i%1000 != 999}
			_ = heads.Publish(ctx, fmt.Sprintf("t%04d", i), head) // memory never fails
		}
		tenants := &Tenants{Storage: storage.Intercept(heads, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
			time.Sleep(time.Second)
			return run(ctx)
		})}
		var names []string
		for list := (api.TenantList{Next: "t"}); list.Next != ""; {
			var err error
			if list, err = tenants.List(ctx, api.TenantFilter{After: list.Next}, 1); err != nil {
				t.Fatal(err)
			}
			for _, e := range list.Tenants {
				names = append(names, e.Name)
			}
		}
		if !slices.Equal(names, []string{"t0999", "t1999", "t2999"}) {
			t.Errorf("the pages had %v", names)
		}
	})
}

// refusingFirst can't read the first head of a listing.
type refusingFirst struct{ storage.Storage }

func (s refusingFirst) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	if !q.KeepUnreadable {
		return storage.Page{}, errors.New("InvalidObjectState")
	}
	page, err := s.Storage.List(ctx, q)
	page.Entries[0] = storage.Entry{Name: page.Entries[0].Name, Unreadable: true}
	return page, err
}

func TestAHeadThatCantBeReadIsListedWithTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heads := refusingFirst{memory.New()}
		for _, name := range []string{"a", "b"} {
			_ = heads.Publish(t.Context(), name, lease.Head{Version: lease.Version{Lease: 1}, Tenant: lease.NewTenantID()}) // memory never fails
		}
		list, err := (&Tenants{Storage: heads}).List(t.Context(), api.TenantFilter{}, 10)
		if len(list.Tenants) != 2 || list.Tenants[0].State != api.TenantUnreadable || list.Tenants[1].State != api.TenantCold {
			t.Errorf("the listing is %+v, %v", list, err)
		}
	})
}
