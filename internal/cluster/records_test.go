package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

func config(name, dir string) Config {
	return Config{Name: name, Role: Worker, Dir: dir, Listen: "127.0.0.1:0", Cluster: storagetest.Cluster, Secret: []byte("a secret for tests only")}
}

func join(t *testing.T, name, dir string) *Node {
	t.Helper()
	n, err := Join(config(name, dir))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

func open(t *testing.T, n *Node, s storage.Storage) *Records {
	t.Helper()
	r, err := n.OpenRecord(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func remove(t *testing.T, r *Records, name string) {
	_, err := r.Update(t.Context(), func(r *Record) error {
		if !slices.Contains(r.Removed, name) {
			r.Removed = append(r.Removed, name)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestRivalUpdatesAllCount(t *testing.T) {
	s := memory.New()
	var wg sync.WaitGroup
	for i := range 8 {
		r := open(t, join(t, fmt.Sprint("w", i), t.TempDir()), s)
		wg.Go(func() { remove(t, r, fmt.Sprint("gone", i)) })
	}
	wg.Wait()
	if got := open(t, join(t, "late", t.TempDir()), s).Current().Removed; len(got) != 8 {
		t.Errorf("removed: %v", got)
	}
	if _, err := join(t, "gone3", t.TempDir()).OpenRecord(t.Context(), s); !errors.Is(err, ErrRemoved) {
		t.Errorf("a removed node's start: %v", err)
	}
}

func TestARefusedChangeLeavesNothing(t *testing.T) {
	r, refusal := open(t, join(t, "a", t.TempDir()), memory.New()), errors.New("no")
	_, err := r.Update(t.Context(), func(r *Record) error {
		r.Removed = []string{"b"}
		return refusal
	})
	if record, _ := r.Refresh(t.Context()); !errors.Is(err, refusal) || record.Removed != nil {
		t.Errorf("got %v and %+v", err, record)
	}
}

func TestAnAbandonedClaimDoesNotBlockReaders(t *testing.T) {
	s := memory.New()
	remove(t, open(t, join(t, "a", t.TempDir()), s), "x")
	if _, err := s.Claim(t.Context(), storage.RecordName, 50); err != nil {
		t.Fatal(err)
	}
	if got := open(t, join(t, "b", t.TempDir()), s).Current(); len(got.Removed) != 1 || got.Version <= 50 {
		t.Errorf("got %+v, and want the record settled under a later number", got)
	}
}

type downStorage struct{ storage.Storage }

func (downStorage) Read(context.Context, string, ...storage.ReadOption) (storage.State, error) {
	return storage.State{}, errors.New("down")
}

func TestTheCachedRecordServesWhileStorageIsDown(t *testing.T) {
	dir := t.TempDir()
	n := join(t, "a", dir)
	if _, err := Join(config("b", dir)); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("a second node in one directory: %v", err)
	}
	remove(t, open(t, n, memory.New()), "x")
	n.Close()
	if got := open(t, join(t, "a", dir), downStorage{}).Current(); len(got.Removed) != 1 {
		t.Errorf("got %+v", got)
	}
}

func FuzzReadRecord(f *testing.F) {
	f.Add(encode(Record{Version: 3, Removed: []string{"a"}, Keys: []byte{1}}))
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, b []byte) {
		_, err := readRecord(lease.Head{Version: lease.Version{Lease: 1}, Content: lease.Content{Settings: b}})
		if len(b) > 0 && b[0] != 1 && !errors.Is(err, wire.ErrVersion) {
			t.Errorf("version %d gave %v", b[0], err)
		}
	})
}

func TestCatchingUpNeedsARecentReadOrTheCoordinatorsWord(t *testing.T) {
	s := memory.New()
	a, b := open(t, join(t, "a", t.TempDir()), s), open(t, join(t, "b", t.TempDir()), s)
	remove(t, a, "x")
	if err := b.CatchUp(t.Context(), time.Now()); err != nil || len(b.Current().Removed) != 1 {
		t.Errorf("got %v and %+v", err, b.Current())
	}

	dir := t.TempDir()
	n := join(t, "c", dir)
	version := open(t, n, s).Current().Version
	n.Close()
	n = join(t, "c", dir)
	cutOff, moment := open(t, n, downStorage{}), time.Now()
	for _, c := range []struct {
		followed  time.Duration
		announced uint64
		sure      bool
	}{{-time.Second, version, false}, {time.Second, version + 1, false}, {time.Second, version, true}} {
		n.followedAt.Store(new(moment.Add(c.followed)))
		n.announcedRecord.Store(c.announced)
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		if err := cutOff.CatchUp(ctx, moment); (err == nil) != c.sure {
			t.Errorf("%+v: got %v", c, err)
		}
		cancel()
	}
}

func TestOnlyAReadOfStorageCountsAsARereading(t *testing.T) {
	s, dir := memory.New(), t.TempDir()
	n := join(t, "a", dir)
	a := open(t, n, s)
	remove(t, open(t, join(t, "b", t.TempDir()), s), "x")
	if err := a.Reread(t.Context()); err != nil || len(a.Current().Removed) != 1 {
		t.Errorf("got %v and %+v", err, a.Current())
	}
	n.Close()
	if err := open(t, join(t, "a", dir), downStorage{}).Reread(t.Context()); err == nil {
		t.Error("the cached record passed as the latest")
	}
}

type stuckWriter struct{ stuck, released chan struct{} }

func (w stuckWriter) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte("can't save a cache")) {
		parallel.Signal(w.stuck)
		<-w.released
	}
	return len(b), nil
}

// The save fails, and hangs as it says so.
func TestTheRecordIsFollowedWhileItsSaveHangs(t *testing.T) {
	t.Parallel()
	s, c, w := memory.New(), config("a", t.TempDir()), stuckWriter{make(chan struct{}, 1), make(chan struct{})}
	c.Logger = slog.New(slog.NewTextHandler(w, nil))
	n, err := Join(c)
	must(t, err)
	defer n.Close()
	defer close(w.released)
	must(t, os.Mkdir(n.cache("record").Path, 0o700))
	r := open(t, n, s)
	<-w.stuck
	<-r.Enrolled()
	remove(t, open(t, join(t, "b", t.TempDir()), s), "gone")
	for deadline := time.Now().Add(time.Minute); len(r.Current().Removed) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it has missed the change")
		}
	}
}
