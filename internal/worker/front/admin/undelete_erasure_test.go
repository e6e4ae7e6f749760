package admin

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/provision"
)

// deleteWithHistory leaves a deleted tenant "a" of several files, and returns its content.
func deleteWithHistory(t *testing.T, s storage.Storage) []byte {
	ctx, cache, content := t.Context(), pagestest.NewCache(t, s), make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	_, err := provision.New(s, cache, "", nil).Empty(ctx, "a", nil)
	a := pagestest.Open(t, cache, s, "a")
	defer a.Close()
	for at := 0; at < len(content) && err == nil; at += 1 << 20 {
		if err = a.Write(ctx, content[at:at+1<<20], int64(at)); err == nil {
			_, err = a.Save(ctx, pages.CheckpointOptions{Retention: time.Hour})
		}
	}
	_, unstored := storage.Update(ctx, s, "a", func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.Deleted, head.SweepAt = true, 1
		return head, nil
	})
	if err := errors.Join(err, unstored); err != nil {
		t.Fatal(err)
	}
	return content
}

func TestAnUndeleteWhoseFilesAreErasedGivesAllOrNothing(t *testing.T) {
	for erasedAt, revived := 1, false; !revived; erasedAt++ {
		ctx, heads := t.Context(), memory.New()
		content := deleteWithHistory(t, heads)
		var mu sync.Mutex
		reads := 0
		raced := storage.Intercept(heads, func(ctx context.Context, c storage.Call, run func(context.Context) error) error {
			mu.Lock()
			defer mu.Unlock()
			if c.Kind != "read_file" {
				return run(ctx)
			}
			if reads++; reads == erasedAt {
				kept, err := deleted.Named(ctx, heads, "a")
				if err != nil || errors.Join(deleted.Purge(ctx, heads, kept[0], func(deleted.Tenant) error { return nil }), deleted.Erase(ctx, heads, kept[0])) != nil {
					t.Errorf("it wasn't erased: %v", err)
				}
			}
			return run(ctx)
		})
		cache := pagestest.NewCache(t, raced)
		tenants := &Tenants{Storage: raced, Pages: cache, Provisioner: provision.New(raced, cache, "", nil), Record: func() *cluster.Record { return &cluster.Record{Retention: time.Hour} }}
		_, err := tenants.Undelete(ctx, "a", api.Undelete{})
		state, _ := heads.Read(ctx, "a")
		if revived = err == nil; revived {
			got, err := pagestest.Bytes(ctx, pagestest.Open(t, pagestest.NewCache(t, heads), heads, "a").DB)
			if err != nil || !bytes.Equal(got, content) || erasedAt < 4 {
				t.Errorf("erased at read %d, it came back with %d bytes (%v)", erasedAt, len(got), err)
			}
		} else if api.CodeOf(err) != api.TenantNotFound || state.Head.Exists() {
			t.Fatalf("erased at read %d, it gave %s (%v), and left %+v", erasedAt, api.CodeOf(err), err, state.Head)
		}
	}
}
