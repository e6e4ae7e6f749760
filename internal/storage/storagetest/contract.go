// Package storagetest holds every storage.Storage to one contract.
package storagetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Run tests s, which must be empty.
func Run(t *testing.T, s storage.Storage) {
	t.Run("listing", func(t *testing.T) { listing(t, s) }) // first, while it knows every name
	t.Run("fencing", func(t *testing.T) { fencing(t, s) })
	t.Run("rival claims", func(t *testing.T) { rivalClaims(t, s) })
	t.Run("rival updates", func(t *testing.T) { rivalUpdates(t, s) })
	t.Run("files", func(t *testing.T) { files(t, s) })
	t.Run("file fencing", func(t *testing.T) { fileFencing(t, s) })
	t.Run("due", func(t *testing.T) { due(t, s) })
	t.Run("names", func(t *testing.T) { someNames(t, s) })
	t.Run("leases", func(t *testing.T) { leases(t, s) })
}

// Head returns a head of that version, with every field in use but Deleted and SweepAt.
func Head(n lease.Number, seq uint64) lease.Head {
	return lease.Head{
		Version: lease.Version{Lease: n, Seq: seq}, Tenant: lease.TenantID{1, 2}, Sum: seq + 9,
		Members: []lease.Member{{Node: "worker-0", Replica: 5}},
		Content: lease.Content{TXID: lease.TXID(seq), Size: 4096, Manifest: []byte("files"), Settings: []byte("limits")},
	}
}

// Tombstone returns a head as it is once its tenant has been purged.
func Tombstone(head lease.Head) lease.Head {
	head.Deleted, head.Members, head.Manifest = true, nil, nil
	return head
}

// Bytes returns size bytes that depend on size alone.
func Bytes(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(b)
	return b
}

// Must ends the test if err is set.
func Must(t testing.TB, err error) {
	t.Helper()
	wantErr(t, err, nil)
}

func wantErr(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// want returns a check that a call succeeded with this result.
func want[T any](t *testing.T, expected T) func(T, error) {
	return func(got T, err error) {
		t.Helper()
		Must(t, err)
		if !reflect.DeepEqual(got, expected) {
			t.Fatalf("got %+v, want %+v", got, expected)
		}
	}
}

func sorted(names []string, err error) ([]string, error) {
	return slices.Sorted(slices.Values(names)), err
}

func fileNames(files []storage.File, err error) (names []string, _ error) {
	for _, file := range files {
		names = append(names, file.Name)
	}
	return sorted(names, err)
}

func fencing(t *testing.T, s storage.Storage) {
	ctx, name := t.Context(), "fencing"
	want(t, storage.State{})(s.Read(ctx, name))
	want(t, lease.Head{})(s.Claim(ctx, name, 1))
	Must(t, s.Publish(ctx, name, Head(1, 2)))
	Must(t, s.Publish(ctx, name, Head(1, 2)))
	Must(t, s.Publish(ctx, name, Head(1, 1)))
	want(t, storage.State{Promised: 1, Head: Head(1, 2)})(s.Read(ctx, name))

	want(t, Head(1, 2))(s.Claim(ctx, name, 5))
	for _, n := range []lease.Number{0, 4, 5} {
		_, err := s.Claim(ctx, name, n)
		wantErr(t, err, storage.ErrStale)
	}
	wantErr(t, s.Publish(ctx, name, Head(1, 2)), storage.ErrStale)
	wantErr(t, s.Publish(ctx, name, Head(1, 3)), storage.ErrStale)
	Must(t, s.Publish(ctx, name, Head(5, 0)))
	want(t, storage.State{Promised: 5, Head: Head(5, 0)})(s.Read(ctx, name))
}

func rivalClaims(t *testing.T, s storage.Storage) {
	for n := lease.Number(1); n <= 3; n++ {
		var wins atomic.Int32
		var wg sync.WaitGroup
		for range 4 {
			wg.Go(func() {
				if _, err := s.Claim(t.Context(), "rivals", n); err == nil {
					wins.Add(1)
				} else if !errors.Is(err, storage.ErrStale) {
					t.Error(err)
				}
			})
		}
		wg.Wait()
		if wins.Load() > 1 {
			t.Fatalf("lease %d was won %d times", n, wins.Load())
		}
	}
}

func rivalUpdates(t *testing.T, s storage.Storage) {
	const writers, each = 3, 5
	var wg sync.WaitGroup
	for w := range byte(writers) {
		wg.Go(func() {
			for mark := w * each; mark < (w+1)*each; mark++ {
				_, err := storage.Update(t.Context(), s, "updates", func(_ lease.Number, h lease.Head) (lease.Head, error) {
					if !slices.Contains(h.Settings, mark) {
						h.Settings = append(slices.Clone(h.Settings), mark)
					}
					return h, nil
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	state, err := s.Read(t.Context(), "updates")
	want(t, writers*each)(len(state.Head.Settings), err)
}

func listing(t *testing.T, s storage.Storage) {
	ctx := t.Context()
	var tenants []string
	for i := range 30 {
		name, head := fmt.Sprintf("t%02d", i/2)+[]string{"", "-b"}[i%2], Head(1, 0)
		if i >= 10 && i < 20 {
			head = Tombstone(head)
		}
		tenants = append(tenants, name)
		Must(t, s.Publish(ctx, name, head))
	}
	for _, name := range []string{".cluster", ".template.a", ".template.b", "0", "u"} {
		Must(t, s.Publish(ctx, name, Head(1, 0)))
	}
	want(t, lease.Head{})(s.Claim(ctx, "t-only-claimed", 1))

	list := func(prefix string, limit int) (names []string, err error) {
		for page, err := range storage.Pages(ctx, s, storage.Query{Prefix: prefix, Limit: limit}) {
			if err != nil {
				return nil, err
			}
			want(t, true)(len(page.Entries) <= limit, nil)
			for _, e := range page.Entries {
				head := Head(1, 0)
				if e.Name >= "t05" && e.Name < "t10" {
					head = Tombstone(head)
				}
				want(t, storage.Entry{Name: e.Name, Head: head})(e, nil)
				names = append(names, e.Name)
			}
		}
		return names, nil
	}
	want(t, slices.Concat([]string{"0"}, tenants, []string{"u"}))(list("", 7))
	want(t, tenants)(list("t", 1))
	want(t, tenants)(list("t", 100))
	want(t, []string{".template.a", ".template.b"})(list(".template.", 2))
	want(t, []string(nil))(list("x", 5))
}

func files(t *testing.T, s storage.Storage) {
	ctx, name := t.Context(), "files"
	var names []string
	for i, size := range []int{0, 1, 5000, 16 << 10, 100_000, 3<<20 + 1} {
		file, data := fmt.Sprintf("1-%d.pages", i), Bytes(size)
		names = append(names, file)
		Must(t, s.PutFile(ctx, name, 1, file, data))
		for _, r := range [][2]int{{0, size}, {size / 3, size / 2}, {size / 2, size}, {size, size}} {
			got := make([]byte, r[1]-r[0])
			Must(t, s.ReadFile(ctx, name, file, int64(r[0]), got))
			want(t, true)(bytes.Equal(got, data[r[0]:r[1]]), nil)
		}
		for _, offset := range []int64{-1, int64(size) - 1, int64(size) + 5} {
			if err := s.ReadFile(ctx, name, file, offset, make([]byte, 2)); err == nil || errors.Is(err, storage.ErrNoFile) {
				t.Fatalf("reading 2 bytes at %d of %d: %v", offset, size, err)
			}
		}
	}
	Must(t, s.PutFile(ctx, name+"-2", 1, "1-other", nil))
	wantErr(t, s.ReadFile(ctx, name, "1-other", 0, make([]byte, 1)), storage.ErrNoFile)
	for _, bad := range []string{"", "../x", ".x", "a/b", "A"} {
		if s.PutFile(ctx, name, 1, bad, nil) == nil {
			t.Errorf("file name %q was taken", bad)
		}
	}
	want(t, names)(fileNames(s.ListFiles(ctx, name)))
	Must(t, s.DeleteFiles(ctx, name, 1, append([]string{"1-never"}, names[2:]...)))
	want(t, names[:2])(fileNames(s.ListFiles(ctx, name)))
	for _, file := range names[2:] {
		wantErr(t, s.ReadFile(ctx, name, file, 0, make([]byte, 1)), storage.ErrNoFile)
	}
}

func fileFencing(t *testing.T, s storage.Storage) {
	ctx, name := t.Context(), ".template.fenced"
	Must(t, s.PutFile(ctx, name, 1, "1-a", Bytes(10)))
	want(t, lease.Head{})(s.Claim(ctx, name, 2))
	wantErr(t, s.PutFile(ctx, name, 1, "1-b", Bytes(10)), storage.ErrStale)
	wantErr(t, s.DeleteFiles(ctx, name, 1, []string{"1-a"}), storage.ErrStale)
	want(t, []storage.File{{Name: "1-a", Size: 10}})(s.ListFiles(ctx, name))
	Must(t, s.DeleteFiles(ctx, name, 2, []string{"1-a"}))
	want(t, []string(nil))(fileNames(s.ListFiles(ctx, name)))
}

func due(t *testing.T, s storage.Storage) {
	ctx := t.Context()
	publish := func(name string, seq uint64, at int64) {
		head := Head(1, seq)
		if head.SweepAt = at; at == 1 {
			head = Tombstone(head)
		}
		Must(t, s.Publish(ctx, name, head))
	}
	publish("due-deleted", 0, 1)
	publish("due-soon", 0, 100)
	publish("due-late", 0, 2_000_000_000)
	publish("due-never", 0, 0)
	want(t, []string{"due-deleted"})(Due(ctx, s, 99, 10))
	want(t, []string{"due-deleted", "due-soon"})(Due(ctx, s, 100, 10))
	want(t, []string{"due-deleted"})(Due(ctx, s, 100, 1))

	publish("due-deleted", 1, 0)
	publish("due-soon", 1, 300)
	publish("due-late", 1, 200)
	want(t, []string{"due-late"})(Due(ctx, s, 299, 10))
	want(t, []string{"due-late", "due-soon"})(Due(ctx, s, 3_000_000_000, 10))
}

// Due returns the names whose reminders outlast a dismissal.
func Due(ctx context.Context, s storage.Storage, now int64, limit int) (names []string, _ error) {
	due, err := s.Due(ctx, now, limit)
	for _, r := range due {
		err = errors.Join(err, s.Dismiss(ctx, r))
	}
	due, again := s.Due(ctx, now, limit)
	for _, r := range due {
		names = append(names, r.Name)
	}
	return names, errors.Join(err, again)
}

func someNames(t *testing.T, s storage.Storage) {
	ctx := t.Context()
	for _, name := range []string{"some-a", "some-ab", "some-b"} {
		Must(t, s.Publish(ctx, name, Head(1, 1)))
	}
	page, err := s.List(ctx, storage.Query{Names: []string{"some", "some-a", "some-b", "some-c"}})
	want(t, storage.Page{Entries: []storage.Entry{{Name: "some-a", Head: Head(1, 1)}, {Name: "some-b", Head: Head(1, 1)}}})(page, err)
}

func leases(t *testing.T, s storage.Storage) {
	ctx, cold := t.Context(), Head(1, 2)
	cold.Members = nil
	for name, heads := range map[string][]lease.Head{
		"held-open": {Head(1, 1)}, "held-asleep": {Head(1, 1), cold}, "held-woken": {cold, Head(2, 1)}, ".held-own": {Head(1, 1)},
	} {
		for _, head := range heads {
			Must(t, s.Publish(ctx, name, head))
		}
	}
	all, err := s.Leases(ctx, nil)
	all = slices.DeleteFunc(all, func(e storage.Entry) bool { return !strings.Contains(e.Name, "held-") })
	want(t, []storage.Entry{{Name: "held-open", Head: Head(1, 1).Brief()}, {Name: "held-woken", Head: Head(2, 1).Brief()}})(all, err)
}
