package admin

import (
	"errors"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/provision"
)

func TestATenantWhoseTemplateIsLostIsNamedAfterAnAcceptedLoss(t *testing.T) {
	ctx, heads, name := t.Context(), memory.New(), storage.TemplatePrefix+"ledger"
	cache := pagestest.NewCache(t, heads)
	_, err := provision.New(heads, cache, "", nil).Empty(ctx, name, nil)
	storagetest.Must(t, err)
	write := func(name string, data []byte) lease.Head {
		db := pagestest.Open(t, cache, heads, name)
		defer db.Close()
		written := db.Write(ctx, data, 0)
		head, err := db.Save(ctx, pages.CheckpointOptions{})
		storagetest.Must(t, errors.Join(written, err))
		return head
	}
	template := write(name, slices.Repeat([]byte{7}, 4*pages.PageSize))
	m, err := pagefile.ParseManifest(template.Manifest)
	acme := lease.Head{Version: lease.Version{Lease: 1}, Tenant: lease.NewTenantID(), Born: 1}
	acme.Size, acme.Manifest = template.Size, m.Instance(pagefile.Owner{Name: name, ID: template.Tenant}, cache.Clock().Date()).Bytes()
	storagetest.Must(t, errors.Join(err, heads.Publish(ctx, "acme", acme)))
	write("acme", []byte("its own"))

	f := &Fleet{FleetConfig: FleetConfig{Storage: heads, Pages: cache}}
	for losses, want := range [][]string{nil, {"acme"}} {
		if got, err := f.searchDamage(ctx, uint64(losses+1), nil); err != nil || !slices.Equal(got, want) {
			t.Errorf("it names %v, and not %v: %v", got, want, err)
		}
		storagetest.Must(t, heads.Publish(ctx, name, lease.Head{Version: lease.Version{Lease: 9}, Deleted: true}))
	}
}
