package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/tenant/deleted"
)

// asIfLarge has every place taken for one that is too large for a full pass each time.
func asIfLarge(t *testing.T) {
	below, alone := fullBelow, listedAlone
	t.Cleanup(func() { fullBelow, listedAlone = below, alone })
	fullBelow, listedAlone = 0, 10
}

// likeS3 gives tags, and leaves heads unread where it may. It counts those that it lists read.
type likeS3 struct {
	storage.Storage
	read *atomic.Int64
}

func (s likeS3) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	page, err := s.Storage.List(ctx, q)
	for i, e := range page.Entries {
		if q.AllKnown {
			page.Entries[i].Tag = xxh3.Hash(e.Head.Append(nil))
		}
		if q.AllKnown && q.Names == nil {
			page.Entries[i].Head, page.Entries[i].Known = lease.Head{}, true
		} else {
			s.read.Add(1)
		}
	}
	return page, err
}

func (r *rig) onS3() (read *atomic.Int64) {
	read = new(atomic.Int64)
	r.admin.Storage = likeS3{r.storage, read}
	return read
}

func TestSnapshotsOfOnlyWhatHasChangedRestoreExactly(t *testing.T) {
	asIfLarge(t)
	var partial int
	live(t, 16, 24, 8, func(l *life) []func() {
		if l.dice.IntN(2) == 0 {
			l.onS3()
		}
		backUp := func() {
			want, result := maps.Clone(l.tenants), l.mustRun()
			if l.must(l.holds(result.Snapshot, want)); !result.LastFull.IsZero() {
				partial++
			}
		}
		loseInPlace := func() {
			l.ahead.Add(int64(fullEvery))
			l.loseInPlace()
		}
		return []func(){backUp, backUp, l.interrupt, l.overlap, l.miss, l.loseInStorage, loseInPlace, l.loseInPlace}
	})
	if partial < 16 {
		t.Errorf("only %d runs were no full passes", partial)
	}
}

// A watchedPlace counts the calls about what snapshots lead to. The first read of each part of an index, and the first listing
// of each folder, are free, since every run tries all objects.
type watchedPlace struct {
	Place
	calls atomic.Int64
	tried sync.Map
}

func (p *watchedPlace) note(key string, free bool) {
	_, again := p.tried.LoadOrStore(key, true)
	if (again || !free) && slices.ContainsFunc(dataFolders, func(folder string) bool { return strings.HasPrefix(key, folder) }) {
		p.calls.Add(1)
	}
}

func (p *watchedPlace) List(ctx context.Context, folder string, visit func(string, Tier) error) error {
	p.note(folder, true)
	return p.Place.List(ctx, folder, visit)
}

func (p *watchedPlace) Get(ctx context.Context, key string) ([]byte, error) {
	p.note(key, strings.HasPrefix(key, partsFolder))
	return p.Place.Get(ctx, key)
}

func (p *watchedPlace) ReadAt(ctx context.Context, key string, offset int64, dst []byte) error {
	p.note(key, false)
	return p.Place.ReadAt(ctx, key, offset, dst)
}

func TestARunReadsOnlyTheIndexAndWhatHasChangedAndAFullPassReadsNoIdleHead(t *testing.T) {
	asIfLarge(t)
	r, names := newRig(t), someNames(60)
	heads, place := r.onS3(), &watchedPlace{Place: r.place}
	r.used = place
	r.touch(names...)
	r.mustRun()
	costs := func(what string, full bool, mostHeads, mostCalls int64) Result {
		t.Helper()
		heads.Store(0)
		place.calls.Store(0)
		place.tried.Clear()
		result := r.mustRun()
		if result.LastFull.IsZero() != full || heads.Load() > mostHeads || place.calls.Load() > mostCalls {
			t.Errorf("%s took %d heads and %d calls to the place: %+v", what, heads.Load(), place.calls.Load(), result)
		}
		r.must(r.holds(result.Snapshot, r.tenants))
		return result
	}
	costs("no change", false, 0, 0)
	r.touch(names[7], names[9], "zzz")
	costs("three changes", false, 3, 25)
	r.ahead.Add(int64(fullEvery))
	first := costs("the next day's pass", true, 0, 1000)
	r.touch(names[7], "zzzz")
	r.remove(names[8])                                     // which ends a part
	costs("three changes with a deletion", false, 2*3, 25) // which has the names read again, in case one was renamed
	if last := r.mustRun().LastFull; last.Format(idLayout) != first.Snapshot {
		t.Errorf("the last full pass is said to have been at %v, and made %s", last, first.Snapshot)
	}
	r.ahead.Add(int64(fullEvery))
	costs("the third day's pass", true, 2*1, 1000) // the tombstone
}

func TestAnyDoubtMeansAFullPass(t *testing.T) {
	asIfLarge(t)
	for doubt, cause := range map[string]func(*rig){
		"":                   func(*rig) {},
		"a day has passed":   func(r *rig) { r.ahead.Add(int64(fullEvery)) },
		"the clock was back": func(r *rig) { r.ahead.Add(int64(-time.Hour)) },
		"it was asked for":   func(r *rig) { r.must(AskForFullPass(r.Context(), r.place)) },
		"the last snapshot was deleted": func(r *rig) {
			r.must(r.place.Delete(r.Context(), snapshotKey(r.mustRun().Snapshot)))
		},
		"a part is lost": func(r *rig) { r.must(r.place.Delete(r.Context(), r.place.keys(partsFolder)[0])) },
		"a prune has found a loss": func(r *rig) {
			r.must(r.place.Delete(r.Context(), r.place.keys(filesFolder)[0]))
			_, _ = Prune(r.Context(), r.cluster, r.place, 0)
		},
		"a tenant was missed": func(r *rig) {
			r.touch("b")
			r.unreadable.Store("b")
			_, _ = r.run()
			r.unreadable.Store("")
		},
		"a loss was accepted": func(r *rig) {
			r.admin.Record = func() *cluster.Record { return &cluster.Record{Retention: time.Hour, Rewound: 1} }
		},
		"storage can't tell": func(r *rig) { r.admin.Storage = forgetful{r.storage} },
		"storage has gone back to before the last snapshot": func(r *rig) {
			page, err := r.storage.List(r.Context(), storage.Query{Prefix: storage.BackupPrefix, Limit: 1})
			r.must(err)
			r.mustRun()
			old := page.Entries[0]
			old.Head.Lease += 10
			r.must(r.storage.Publish(r.Context(), old.Name, old.Head))
		},
	} {
		t.Run(doubt, func(t *testing.T) {
			r := newRig(t)
			r.touch("a", "b")
			r.mustRun()
			cause(r)
			r.touch("a")
			result := r.mustRun()
			if r.must(r.holds(result.Snapshot, r.tenants)); result.LastFull.IsZero() != (doubt != "") {
				t.Errorf("it gave %+v", result)
			}
		})
	}
}

type forgetful struct{ storage.Storage }

func (forgetful) Changes(ctx context.Context, since storage.Cursor) (storage.Changes, error) {
	return memory.New().Changes(ctx, since)
}

func TestARunOfWhatHasChangedGoesOnWhereItWasInterrupted(t *testing.T) {
	asIfLarge(t)
	defer func(usual time.Duration, parts int) { progressEvery, partsAtOnce = usual, parts }(progressEvery, partsAtOnce)
	progressEvery, partsAtOnce = 0, 2
	r, names := newRig(t), someNames(40)
	r.touch(names...)
	r.mustRun()
	r.touch(names...)
	r.remove(slices.Min(names))
	var files atomic.Int32
	full := func(key string) error {
		if strings.HasPrefix(key, filesFolder) && files.Add(1) > 30 {
			return errFull
		}
		return nil
	}
	r.place.before.Store(&full)
	if _, err := r.run(); err == nil {
		t.Fatal("it wasn't interrupted")
	}
	r.place.before.Store(nil)
	r.touch(slices.Min(names))
	result := r.mustRun()
	if r.must(r.holds(result.Snapshot, r.tenants)); result.LastFull.IsZero() || result.Changed > 30 {
		t.Errorf("it gave %+v", result)
	}
}

func TestARunOfWhatHasChangedFindsTheDeletedTenantsThatAreKept(t *testing.T) {
	asIfLarge(t)
	r, record := newRig(t), new(atomic.Pointer[cluster.Record])
	r.admin.Record = record.Load
	hold := func(names ...string) {
		next := &cluster.Record{Retention: time.Hour}
		for _, name := range names {
			next.PlaceHold(api.LegalHold{Tenant: name})
		}
		record.Store(next)
	}
	remove := func(name string) {
		tombstone, err := storage.Update(r.Context(), r.storage, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
			head.Deleted = true
			return head, nil
		})
		r.must(errors.Join(err, deleted.Keep(r.Context(), r.storage, name, tombstone, time.Now())))
	}
	heads := r.onS3()
	keeps := func(kept int, mostHeads int64) {
		t.Helper()
		heads.Store(0)
		result := r.mustRun()
		if s, err := Load(r.Context(), r.place, result.Snapshot); err != nil || s.KeptTenants() != kept || result.LastFull.IsZero() || heads.Load() > mostHeads {
			t.Fatalf("after %d heads, %+v keeps %v: %v", heads.Load(), result, s.Kept, err)
		}
	}
	hold("late")
	r.touch("early", "late", "other", "stays")
	remove("early")
	remove("other")
	r.mustRun()
	keeps(0, 0)
	remove("late")
	keeps(1, 10)
	keeps(1, 1)
	hold("early", "late") // which changes no head
	keeps(2, 10)
	hold()
	keeps(0, 3)
}
