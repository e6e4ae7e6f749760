package store

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

func TestContract(t *testing.T) {
	t.Parallel()
	storagetest.Run(t, newRig(t, first).Client)
}

func TestContractWithOneStoreDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.stop("b")
	storagetest.Run(t, r.Client)
}

func TestAClientThatReachesOnlyOneStoreCanList(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	book := peertest.New(t)
	book.Route("b", r.addrs["b"])
	c, err := NewClient(book.Start("lonely"), first)
	must(t, err)
	const tenants = 100
	r.fill(0, tenants) // each write may still be missing from b
	if page, err := c.List(t.Context(), storage.Query{Limit: 2 * tenants}); err != nil || len(page.Entries) != tenants {
		t.Errorf("listed %d tenants, %v", len(page.Entries), err)
	}
	if files, err := c.ListFiles(t.Context(), tenant(tenants-1)); err != nil || len(files) != 1 {
		t.Errorf("listed the files %v, %v", files, err)
	}
}

func TestEveryDiskCanBeLostInTurn(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	for i, name := range first {
		r.stop(name)
		r.fill(i*50, i*50+50)
		r.wipe(name)
		r.check(i*50 + 50) // while it catches up
		r.awaitUp()
	}
	r.stop("c")
	r.check(150)
	if got := r.largeFiles("c"); got != 75 {
		t.Errorf("the last store to catch up has %d large files of 75", got)
	}
}

func TestAnOldDiskBringsBackNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.fill(0, 20)
	r.stop("a")
	must(t, os.CopyFS(r.path("old"), os.DirFS(r.path("a"))))
	r.start("a")
	r.each(0, 20, func(ctx context.Context, i int) error {
		// A store that is catching up may learn of a promise before its claim arrives, and refuse that. So go on as a worker would.
		n := lease.Number(2)
		_, err := r.Claim(ctx, tenant(i), n)
		for ; errors.Is(err, storage.ErrStale) && n < 5; _, err = r.Claim(ctx, tenant(i), n) {
			n++
		}
		return errors.Join(err, r.DeleteFiles(ctx, tenant(i), n, []string{"1-a"}))
	})
	r.stop("a")
	must(t, errors.Join(os.RemoveAll(r.path("a")), os.Rename(r.path("old"), r.path("a"))))
	r.start("a")
	for i := range 20 {
		if err := r.Publish(t.Context(), tenant(i), storagetest.Head(1, 99)); !errors.Is(err, storage.ErrStale) {
			t.Fatalf("a superseded publish: %v", err)
		}
	}
	r.awaitUp()
	for _, name := range first {
		r.await("deleted files to go", func() bool { return r.largeFiles(name) == 0 })
	}
}

func TestAStoreGetsTheFilesThatItCouldNotTake(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	must(t, os.Rename(r.path("c", "packs"), r.path("away")))
	r.fill(0, 40)
	must(t, os.Rename(r.path("away"), r.path("c", "packs")))
	r.await("the files to arrive", func() bool { return r.largeFiles("c") == 20 })
}

// A write returns once two stores have it, so the next lease's claim often reaches the third before it.
func TestAChangeThatAClaimOvertakesCostsNoPass(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, first), t.Context()
	key, toC := disk.FileKey(tenant(1), "1-a"), newLink(0, "c", nil)
	if _, err := ask(ctx, r.stores.peers, "c", headRequest(quorum.Request{Op: quorum.Claim, Name: tenant(1), State: storage.State{Promised: 2}})); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		op   op
		then error
	}{{opCopy, nil}, {opErase, disk.ErrDeleted}} {
		q := fileRequest(step.op, key, content(1))
		q.lease = 1
		if err := toC.tell(ctx, r.stores.peers, q); !errors.Is(err, storage.ErrStale) || toC.missed.Load() > 0 {
			t.Errorf("a stale %s gave %v, and %d misses", opNames[step.op], err, toC.missed.Load())
		}
		if _, err := ask(ctx, r.stores.peers, "c", fileRequest(opFetch, key, nil)); !errors.Is(err, step.then) {
			t.Errorf("after a stale %s, a fetch gave %v", opNames[step.op], err)
		}
	}
}

func TestDamagedFilesAreServedByAPeerAndRepaired(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.fill(0, 40)
	allSound := func(store string) bool {
		for i := range 40 {
			data, _ := ask(t.Context(), r.stores.peers, store, fileRequest(opFetch, disk.FileKey(tenant(i), "1-a"), nil))
			if !bytes.Equal(data, content(i)) {
				return false
			}
		}
		return true
	}
	for name, damage := range map[string]func(path string, data []byte) error{
		"a": func(path string, _ []byte) error { return os.Remove(path) },
		"b": func(path string, data []byte) error { return os.Truncate(path, int64(len(data)/2)) },
		"c": func(path string, data []byte) error {
			for i := 0; i < len(data); i += 30_000 {
				data[i] ^= 1
			}
			return os.WriteFile(path, data, 0o600)
		},
	} {
		r.await("sound copies everywhere", func() bool { return allSound("a") && allSound("b") && allSound("c") })
		r.stop(name)
		for _, path := range r.packs(name) {
			data, err := os.ReadFile(path)
			must(t, errors.Join(err, damage(path, data)))
		}
		r.start(name)
		r.check(40)
		r.awaitUp()
		r.await("the repair of "+name, func() bool { return allSound(name) })
	}
}

func TestADamagedIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.fill(0, 200)
	r.stop("a")
	r.start("a") // turns its log into tables
	r.awaitUp()
	r.stop("a")
	tables, _ := filepath.Glob(r.path("a", "index", "*.sst"))
	for _, path := range tables {
		data, err := os.ReadFile(path)
		must(t, err)
		data[len(data)/2] ^= 0xff
		must(t, os.WriteFile(path, data, 0o600))
	}
	r.start("a")
	r.check(200)
	r.await("the index to be set aside", func() bool {
		_, err := os.Stat(r.path("a", "index.damaged"))
		return err == nil
	})
	r.awaitUp()
	r.wipe("b")
	r.check(200)
}

func TestADirectoryKeepsToItsStoreAndGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.stop("a")
	for name, group := range map[string][]string{"b": first, "a": {"a", "x", "y"}} {
		err := Run(t.Context(), Config{First: group, Dir: r.path("a"), Peers: r.network.Start(name)})
		if err == nil || !strings.Contains(err.Error(), "belongs to store a (group a,b,c") {
			t.Errorf("store %s of %v: %v", name, group, err)
		}
	}
}

func TestAFileNameIsNeverUsedAgain(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, first), t.Context()
	r.fill(0, 2)
	r.fill(0, 2)
	must(t, r.DeleteFiles(ctx, tenant(1), 1, []string{"1-a"}))
	for i, want := range []error{errInvalid, storage.ErrDeleted} {
		if err := r.PutFile(ctx, tenant(i), 1, "1-a", content(7)); !errors.Is(err, want) {
			t.Errorf("%s: %v", tenant(i), err)
		}
	}
	r.check(1)
}

func FuzzDecode(f *testing.F) {
	for _, q := range []*request{
		{op: opHead, head: quorum.PublishOf("t", storagetest.Head(1, 2))},
		{op: opScan, query: prefixQuery(disk.Files, "x", []int{7})},
		fileRequest(opPut, disk.FileKey("t", "1-a"), []byte("data")),
	} {
		f.Add(bytes.Join(q.parts(0), nil))
	}
	f.Add(page{[]row{{"k", []byte("v")}}, "n"}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if q, err := decodeRequest(b); err == nil {
			_, err := decodeRequest(bytes.Join(q.parts(0), nil))
			must(t, err)
		}
		_, _ = decodeReply(b)
		_, _ = decodePage(b)
		_, _ = disk.DecodeState(b)
		_, _ = disk.DecodeFileInfo(b)
	})
}

func TestATrialUploadIsSentWholeAndLeavesNothing(t *testing.T) {
	t.Parallel()
	r, data := newRig(t, first), make([]byte, 2<<20)
	if sent := len(trialUpload("t", data).Append(nil)); sent < len(data) {
		t.Errorf("%d bytes are sent", sent)
	}
	must(t, r.TryUpload(t.Context(), "t", data))
	if state, err := r.Read(t.Context(), "t"); err != nil || state.Promised != 0 || state.Head.Exists() {
		t.Errorf("it has left %+v: %v", state.Head.Version, err)
	}
}

func TestAHeadMayHaveAllThatTheClusterRecordNeeds(t *testing.T) {
	devtest.Long(t)
	r, settings := newRig(t, first), storagetest.Bytes(storage.MaxHead)
	s := r.Client
	_, err := storage.Update(t.Context(), s, storage.RecordName, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.Settings = settings
		return head, nil
	})
	storagetest.Must(t, err)
	r.wipe(first[0])
	r.awaitUp()
	r.stop(first[1])
	if state, err := s.Read(t.Context(), storage.RecordName); err != nil || !bytes.Equal(state.Head.Settings, settings) {
		t.Errorf("read %d bytes: %v", len(state.Head.Settings), err)
	}
	for _, err := range storage.Scan(t.Context(), s, "") {
		storagetest.Must(t, err)
	}
}
