package store

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"paddock/internal/store/disk"
)

func (r *rig) losePacks(store string) {
	r.stop(store)
	for _, path := range r.packs(store) {
		must(r, os.Remove(path))
	}
}

func TestAStoreThatLostItsPacksIsUpOnlyOnceItHasItsFiles(t *testing.T) {
	t.Parallel()
	const tenants = 200
	r := newRig(t, first)
	r.fill(0, tenants)
	r.await("every copy", func() bool { return r.largeFiles("a")+r.largeFiles("b")+r.largeFiles("c") == 3*tenants/2 })
	for _, store := range first {
		r.losePacks(store)
		r.start(store)
		r.awaitUp()
		for i := range tenants {
			data, err := ask(t.Context(), r.stores.peers, store, fileRequest(opFetch, disk.FileKey(tenant(i), "1-a"), nil))
			if !bytes.Equal(data, content(i)) {
				t.Fatalf("%s is up without the file of %s: %v", store, tenant(i), err)
			}
		}
	}
}

func TestAFileWithNoSoundCopyIsNamedUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.fill(1, 2)
	r.await("every copy", func() bool { return r.largeFiles("a")+r.largeFiles("b")+r.largeFiles("c") == 3 })
	for _, store := range first {
		r.losePacks(store)
	}
	for _, store := range first {
		r.start(store)
	}
	r.await("the file to be named", func() bool {
		got := r.report("a")
		if got.Group != nil && got.Trouble == "" {
			t.Fatal("the store has no trouble")
		}
		return strings.Contains(got.Trouble, "1-a of "+tenant(1))
	})
	must(t, r.DeleteFiles(t.Context(), tenant(1), 1, []string{"1-a"}))
	r.awaitUp()
}

func TestALostFileThatNobodyCanPurgeIsNamedAndLeavesTheStoresUp(t *testing.T) {
	t.Parallel()
	const name = ".audit.2026010100"
	r := newRig(t, first)
	must(t, r.PutFile(t.Context(), name, 1, "1-a", content(1)))
	r.await("every copy", func() bool { return r.largeFiles("a")+r.largeFiles("b")+r.largeFiles("c") == 3 })
	for _, store := range first {
		r.losePacks(store)
	}
	for _, store := range first {
		r.start(store)
	}
	r.await("the file to be named", func() bool {
		all, err := r.Status(t.Context())
		must(t, err)
		if strings.Contains(all[0].Detail, name) {
			t.Fatalf("the store is %s: %s", all[0].State, all[0].Detail)
		}
		return all[0].State == Up && strings.Contains(all[0].LostOwn, "1-a of "+name)
	})
}
