package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/storage/storagetest"
)

var must = storagetest.Must

func open(t *testing.T, endpoint, prefix string) *Storage {
	s, err := Open(t.Context(), s3test.Location(endpoint, prefix))
	must(t, err)
	return s
}

func TestOnARealServer(t *testing.T) {
	for _, setting := range s3test.Env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	server := s3test.Start(t)

	t.Run("contract", func(t *testing.T) { storagetest.Run(t, open(t, server, "plain")) })
	t.Run("contract under faults", func(t *testing.T) {
		storagetest.Run(t, open(t, s3test.Proxy(t, server, s3test.Sometimes(3, 1)), "faulty/deep/"))
	})
	t.Run("contract with lists of leases, under faults", func(t *testing.T) {
		storagetest.Run(t, listing(t, open(t, s3test.Proxy(t, server, s3test.Sometimes(10, 1)), "listed")))
	})
	t.Run("heads that have no checksum", func(t *testing.T) { testUnchecked(t, server) })
	t.Run("a head that names another storage", func(t *testing.T) { testStrayHead(t, server) })
	t.Run("the pass that gives them one", func(t *testing.T) { testAddChecksums(t, server) })
	t.Run("a server that takes a lone dot for part of a path, as MinIO does", func(t *testing.T) {
		s, ctx := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			if strings.HasSuffix(r.URL.Query().Get("prefix"), "/.") {
				return s3test.Deny
			}
			return s3test.None
		}), "dots"), t.Context()
		_, err := storage.Reserve(ctx, s)
		must(t, err)
		for _, name := range []string{storage.RecordName, "a", "b", "c"} {
			must(t, s.Publish(ctx, name, storagetest.Head(1, 0)))
		}
		if page, err := s.List(ctx, storage.Query{Prefix: ".", Limit: 3}); err != nil || len(page.Entries) != 2 || page.Next != "" {
			t.Errorf("Paddock's own names are %+v: %v", page, err)
		}
	})
	t.Run("lists of leases", func(t *testing.T) { testLists(t, server) })
	t.Run("contract with hedges that meet their own writes", func(t *testing.T) { hedgedContract(t, server, "hedged", true) })
	t.Run("contract with writes that arrive after their hedges", func(t *testing.T) { hedgedContract(t, server, "overtaken", false) })
	t.Run("a reply that is no answer is asked for again", func(t *testing.T) {
		for _, fault := range []s3test.Fault{s3test.Blank, s3test.Skewed, s3test.Throttled, s3test.Garbled} {
			var spoil atomic.Bool
			s := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
				if (r.Method == http.MethodPut || r.URL.Query().Has("list-type")) && spoil.Swap(false) {
					return fault
				}
				return s3test.None
			}), fmt.Sprint("spoilt", fault))
			ctx := t.Context()
			spoil.Store(true)
			must(t, s.PutFile(ctx, "t", 1, "1-a", []byte("a")))
			must(t, s.Publish(ctx, "t", storagetest.Head(1, 0)))
			spoil.Store(true)
			files, err := s.ListFiles(ctx, "t")
			must(t, err)
			spoil.Store(true)
			page, err := s.List(ctx, storage.Query{Limit: 10})
			if err != nil || len(files) != 1 || len(page.Entries) != 1 {
				t.Errorf("with fault %d there are the files %v and the heads %v: %v", fault, files, page, err)
			}
		}
	})
	t.Run("a listing reads only the heads that its caller doesn't know", func(t *testing.T) {
		var reads atomic.Int32
		s, ctx := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, headsFolder) {
				reads.Add(1)
			}
			return s3test.None
		}), "tagged"), t.Context()
		must(t, errors.Join(s.Publish(ctx, "a", storagetest.Head(1, 0)), s.Publish(ctx, "b", storagetest.Head(1, 0))))
		first, err := s.List(ctx, storage.Query{Limit: 10, Known: map[string]uint64{}})
		must(t, errors.Join(err, s.Publish(ctx, "b", storagetest.Head(2, 0))))
		reads.Store(0)
		page, err := s.List(ctx, storage.Query{Limit: 10, Known: map[string]uint64{"a": first.Entries[0].Tag, "b": first.Entries[1].Tag}})
		if must(t, err); !page.Entries[0].Known || page.Entries[1].Head.Lease != 2 || reads.Load() != 1 {
			t.Errorf("%d reads gave %+v", reads.Load(), page)
		}
	})
	t.Run("a head that can't be read holds up no other", func(t *testing.T) {
		var spoilt atomic.Bool
		s, ctx := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			return map[bool]s3test.Fault{true: s3test.Deny}[spoilt.Load() && strings.HasSuffix(r.URL.Path, headsFolder+"a")]
		}), "unreadable"), t.Context()
		for _, name := range []string{"a", "b", "c"} {
			must(t, s.Publish(ctx, name, lease.Head{Version: lease.Version{Lease: 1}, Content: lease.Content{SweepAt: 5}}))
		}
		spoilt.Store(true)
		must(t, Bucket{s}.Put(ctx, headsFolder+"b", []byte{uncheckedFormat}))
		if names, _ := storagetest.Due(ctx, s, 9, 10); fmt.Sprint(names) != "[a b c]" {
			t.Errorf("%v are due", names)
		}
		if page, err := s.List(ctx, storage.Query{Limit: 10}); err == nil {
			t.Errorf("a plain listing gave %+v", page)
		}
		page, err := s.List(ctx, storage.Query{Limit: 10, KeepUnreadable: true})
		if must(t, err); !page.Entries[0].Unreadable || !page.Entries[1].Unreadable || page.Entries[2].Head.SweepAt != 5 {
			t.Errorf("a listing that bears them gave %+v", page)
		}
	})
	t.Run("an object that is cut short is called so", func(t *testing.T) {
		bucket := Bucket{open(t, server, "short")}
		must(t, bucket.Put(t.Context(), "layer", []byte("half")))
		for _, offset := range []int64{2, 6} {
			if err := bucket.ReadAt(t.Context(), "layer", offset, make([]byte, 4)); !errors.Is(err, ErrShort) {
				t.Errorf("a read at %d gave %v", offset, err)
			}
		}
	})
	t.Run("every upload has a checksum, as Object Lock demands", func(t *testing.T) {
		locked := s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			if r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "" {
				return s3test.Deny
			}
			return s3test.None
		})
		bucket, err := OpenBucket(t.Context(), s3test.Location(locked, "locked"))
		must(t, err)
		must(t, errors.Join(bucket.Put(t.Context(), "empty", nil), bucket.Put(t.Context(), "file", []byte("content"))))
	})
	t.Run("a trial upload is sent, and deleted", func(t *testing.T) {
		var sent atomic.Int64
		deleted := make(chan struct{}, 8)
		s := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			if r.Method == http.MethodDelete && sent.Load() > 0 {
				deleted <- struct{}{}
			}
			sent.Add(max(r.ContentLength, 0))
			return s3test.None
		}), "trial")
		must(t, s.TryUpload(t.Context(), "t", make([]byte, 1<<20)))
		if <-deleted; sent.Load() < 1<<20 {
			t.Errorf("%d bytes were sent", sent.Load())
		}
	})
	t.Run("a page of a listing reads no more heads than its limit", func(t *testing.T) {
		var reads atomic.Int32
		s := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/heads/") {
				reads.Add(1)
			}
			return s3test.None
		}), "gone")
		tombstone := storagetest.Tombstone(storagetest.Head(1, 0))
		for i := range 40 {
			must(t, s.Publish(t.Context(), fmt.Sprint([]string{".deleted.t", "t"}[i%2], i), tombstone))
		}
		reads.Store(0)
		if page, err := s.List(t.Context(), storage.Query{Limit: 2}); err != nil || page.Next != "t11" || reads.Load() != 2 {
			t.Errorf("%d reads gave %+v, %v", reads.Load(), page, err)
		}
	})
	t.Run("a claim knows its own write after a lost reply", func(t *testing.T) {
		var lose atomic.Bool
		s := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			if r.Method == http.MethodPut && lose.Swap(false) {
				return s3test.FailAfter
			}
			return s3test.None
		}), "lost")
		for n := lease.Number(1); n <= 2; n++ {
			lose.Store(true)
			_, err := s.Claim(t.Context(), "t", n)
			must(t, err)
		}
	})
	t.Run("a tenant that wakes and sleeps again takes a write each way, and stays due", func(t *testing.T) {
		var puts atomic.Int32
		s := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			if r.Method == http.MethodPut && !strings.Contains(r.URL.Path, "probes") {
				puts.Add(1)
			}
			return s3test.None
		}), "again")
		janitor, ctx := open(t, server, "again"), t.Context()
		cold := lease.Head{Version: lease.Version{Lease: 1}, Content: lease.Content{SweepAt: 100}}
		must(t, s.Publish(ctx, "t", cold))
		for _, dueWhileOpen := range []bool{false, true, false} {
			puts.Store(0)
			awake := storagetest.Head(cold.Lease+1, 0)
			must(t, s.Reopen(ctx, "t", cold.Version, awake))
			must(t, s.Reopen(ctx, "t", cold.Version, awake))
			rival := storagetest.Head(awake.Lease, 1)
			rival.Members[0].Replica++
			if err := janitor.Reopen(ctx, "t", cold.Version, rival); !errors.Is(err, storage.ErrStale) {
				t.Fatalf("a rival got %v", err)
			}
			if dueWhileOpen {
				if names, err := storagetest.Due(ctx, janitor, 100, 10); err != nil || names != nil {
					t.Fatalf("while it is open, %v are due: %v", names, err)
				}
			}
			cold.Version = lease.Version{Lease: awake.Lease, Seq: 1}
			must(t, s.Publish(ctx, "t", cold))
			if names, err := storagetest.Due(ctx, janitor, 100, 10); err != nil || len(names) != 1 || !dueWhileOpen && puts.Load() != 2 {
				t.Fatalf("after %d writes, %v are due: %v", puts.Load(), names, err)
			}
		}
	})
	t.Run("a cached head settles nothing", func(t *testing.T) {
		zombie, successor := open(t, server, "cache"), open(t, server, "cache")
		must(t, zombie.Publish(t.Context(), "t", storagetest.Head(1, 1)))
		_, err := successor.Claim(t.Context(), "t", 2)
		must(t, err)
		for seq := range uint64(3) {
			if err := zombie.Publish(t.Context(), "t", storagetest.Head(1, seq)); !errors.Is(err, storage.ErrStale) {
				t.Errorf("seq %d: %v", seq, err)
			}
		}
	})
	t.Run("a distant bucket gives short pages", func(t *testing.T) {
		const names = 5 * readsAtOnce
		near := open(t, server, "distant")
		must(t, parallel.Times(t.Context(), readsAtOnce, names, func(ctx context.Context, i int) error {
			return near.Publish(ctx, fmt.Sprint("t", 1000+i), storagetest.Head(1, 1))
		}))
		distant := open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
			if strings.Contains(r.URL.Path, headsFolder) {
				time.Sleep(shortenAfter / 3)
			}
			return s3test.None
		}), "distant")
		first, err := distant.List(t.Context(), storage.Query{Limit: 1000})
		must(t, err)
		rest, err := near.List(t.Context(), storage.Query{After: first.Next, Limit: 1000})
		if err != nil || first.Next == "" || len(first.Entries)+len(rest.Entries) != names {
			t.Errorf("the pages have %d names, up to %q, and %d: %v", len(first.Entries), first.Next, len(rest.Entries), err)
		}
	})
	t.Run("a damaged key can be shredded", func(t *testing.T) { testADamagedKeyCanBeShredded(t, server) })
	t.Run("a bucket with versioning keeps nothing that was deleted", func(t *testing.T) { testVersioning(t, server) })
	t.Run("refusals at start", func(t *testing.T) {
		careless := s3test.Proxy(t, server, func(*http.Request) s3test.Fault { return s3test.IgnoreConds })
		refused(t, s3test.Location(careless, "x"), "ignores If-Match")
		refused(t, s3test.Location(server, "x")+"&regoin=x", `unknown option "regoin"`)
		refused(t, "https://bucket", "must be s3://")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		refused(t, s3test.Location(server, "x"), "SignatureDoesNotMatch")
	})
}

func refused(t *testing.T, location, because string) {
	t.Helper()
	if _, err := Open(t.Context(), location); err == nil || !strings.Contains(err.Error(), because) {
		t.Errorf("opening %s: got %v, want %q", location, err, because)
	}
}

func FuzzDecode(f *testing.F) {
	for _, checked := range []bool{false, true} {
		f.Add(object{State: storage.State{Promised: 3, Head: storagetest.Head(2, 1)}, checked: checked}.encode("acme"))
	}
	f.Add([]byte(reminder{"t", 5, lease.Version{Lease: 1, Seq: 2}}.key()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if o, err := decodeObject("acme", b); err == nil {
			_, err := decodeObject("acme", o.encode("acme"))
			must(t, err)
		}
		parseReminder(string(b))
	})
}
