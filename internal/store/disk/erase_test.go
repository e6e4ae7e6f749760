package disk

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

func reopen(t *testing.T, d *Disk) *Disk {
	must(t, d.Sync())
	must(t, d.Close())
	d, err := Open(d.dir, "a", slog.Default())
	must(t, err)
	return d
}

func TestNothingOfADeletedFileOutlastsARestart(t *testing.T) {
	d, err := Open(t.TempDir(), "a", slog.Default())
	must(t, err)
	secret, kept := rand.Text(), FileKey("t", "kept")
	must(t, d.PutFile(kept, []byte("kept")))
	for _, repeats := range []int{1, 100, 10_000} {
		key := FileKey("t", fmt.Sprint(repeats))
		must(t, d.PutFile(key, bytes.Repeat([]byte(secret), repeats)))
		must(t, d.PutFile(key+"-next", []byte("kept")))
		d.DeleteFile(key, 0) // the store stops before it has made the hole
	}
	must(t, d.writePacked([]byte(secret), Manner{}, func(extent) {})) // and before it has listed this one
	d = reopen(t, d)
	defer d.Close()
	must(t, d.makeHoles(t.Context()))
	must(t, d.Reclaim())
	if files := storagetest.FilesWith(t, d.dir, secret); len(files) > 0 {
		t.Errorf("it is still in %v", files)
	}
	_, err = d.ReadFile(kept, 0, Whole)
	must(t, err)
}

func TestTheFirstReleasesSmallFilesLeaveTheIndex(t *testing.T) {
	d, err := Open(t.TempDir(), "a", slog.Default())
	must(t, err)
	var contents []string
	key := func(i int) string { return FileKey("t", fmt.Sprint(i)) }
	for i := range 6 {
		contents = append(contents, rand.Text())
		data := append([]byte(contents[i]), storagetest.Bytes(i*2000)...)
		d.write(func(b *pebble.Batch) {
			_ = b.Set(Files.key(key(i)), FileInfo{Size: int64(len(data)), sums: checksums(data)}.encode(), nil)
			_ = b.Set(smallFiles.key(key(i)), data, nil)
		})
		if i == 2 {
			must(t, d.db.Flush())
		}
	}
	for _, i := range []int{0, 5} { // as that release deleted
		d.write(func(b *pebble.Batch) { _ = b.Delete(smallFiles.key(key(i)), nil) })
		d.DeleteFile(key(i), 0)
	}
	d = reopen(t, d)
	for i := 1; i < 5; i++ {
		if data, err := d.ReadFile(key(i), 0, Whole); err != nil || !bytes.HasPrefix(data, []byte(contents[i])) {
			t.Errorf("file %d has changed: %v", i, err)
		}
		d.DeleteFile(key(i), 0)
	}
	must(t, d.makeHoles(t.Context()))
	must(t, d.Close())
	for i, content := range contents {
		if files := storagetest.FilesWith(t, d.dir, content); len(files) > 0 {
			t.Errorf("file %d is still in %v", i, files)
		}
	}
}

func TestADeletedTenantsSettingsLeaveTheIndex(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		d, err := Open(t.TempDir(), "a", slog.Default())
		must(t, err)
		secret := rand.Text()
		publish := func(name string, deleted bool, settings string) {
			old := d.State(name)
			head := lease.Head{Version: lease.Version{Lease: old.Head.Lease + 1}, Tenant: lease.TenantID{1}, Deleted: deleted}
			head.Settings = []byte(settings)
			d.PutState(name, old, storage.State{Head: head})
		}
		for range 9 {
			publish("other", false, string(storagetest.Bytes(100_000))) // so that a log's next use doesn't reach the secret
			publish("t", false, secret)
			must(t, d.db.Flush())
		}
		publish("t", false, secret)
		publish("t", true, "")
		if restarts {
			d = reopen(t, d)
		}
		must(t, d.shred(t.Context()))
		if !d.State("t").Head.Deleted || len(d.State("other").Head.Settings) != 100_000 {
			t.Error("a head has changed")
		}
		must(t, d.Close())
		if files := storagetest.FilesWith(t, d.dir, secret); len(files) > 0 {
			t.Errorf("they are still in %v", files)
		}
	}
}

func TestTheSettingsOfATenantThatHasMovedToAnotherGroupLeaveTheIndex(t *testing.T) {
	d, err := Open(t.TempDir(), "a", slog.Default())
	must(t, err)
	secret := rand.Text()
	for name, settings := range map[string]string{"moved": secret, "other": "stays"} {
		head := lease.Head{Version: lease.Version{Lease: 1}, Tenant: lease.TenantID{1}, Content: lease.Content{Settings: []byte(settings)}}
		d.PutState(name, storage.State{}, storage.State{Head: head})
	}
	must(t, d.db.Flush())
	d.ForgetState("moved", d.State("moved"))
	must(t, d.shred(t.Context()))
	if string(d.State("other").Head.Settings) != "stays" {
		t.Error("a head has changed")
	}
	must(t, d.Close())
	if files := storagetest.FilesWith(t, d.dir, secret); len(files) > 0 {
		t.Errorf("they are still in %v", files)
	}
}
