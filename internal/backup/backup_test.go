package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/s3"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/provision"
)

var errFull = errors.New("the disk is full")

// A life is a random course of commits, faults, runs and prunes.
type life struct {
	*rig
	dice  *rand.Rand
	names []string
	most  int                         // commits in a step, and a third of the writes before a fault
	good  map[string]map[string]books // by the id of each snapshot whose run succeeded
}

func (l *life) name() string { return l.names[l.dice.IntN(len(l.names))] }

func (l *life) write() {
	for range 1 + l.dice.IntN(l.most) {
		size := pages.PageSize * (1 + l.dice.IntN(4))
		if l.dice.IntN(40) == 0 {
			size = 3 << 20 // uploaded before its commit
		}
		l.commit(l.name(), l.dice.IntN(8), size, l.dice.IntN(4) == 0)
	}
}

// backUp makes a run, with whatever faults are set. It may fail only in the ways given.
func (l *life) backUp(excuses ...error) {
	want := maps.Clone(l.tenants)
	result, err := l.run()
	switch {
	case err == nil:
		l.good[result.Snapshot] = want
		l.must(l.holds(result.Snapshot, want))
	case !slices.ContainsFunc(excuses, func(excuse error) bool { return errors.Is(err, excuse) }):
		l.Fatal(err)
	}
}

// atWrite has something happen once, before one of the next writes to the place.
func (l *life) atWrite(happen func() error) {
	var left atomic.Int64
	left.Store(l.dice.Int64N(3 * int64(l.most)))
	before := func(key string) error {
		if left.Add(-1) == -1 || left.Load() >= 0 && strings.HasPrefix(key, snapshotsFolder) {
			l.place.before.Store(nil)
			return happen()
		}
		return nil
	}
	l.place.before.Store(&before)
}

func (l *life) interrupt() {
	l.atWrite(func() error { return errFull })
	before := l.place.keys(snapshotsFolder)
	l.backUp(errFull)
	if after := l.place.keys(snapshotsFolder); !slices.Equal(before, after) {
		l.Fatalf("an interrupted run changed the snapshots from %v to %v", before, after)
	}
}

// overlap has a second run, and a prune, begin and end within the first.
func (l *life) overlap() {
	l.atWrite(func() error {
		l.ahead.Add(int64(time.Second))
		if _, err := l.run(); err == nil {
			_, _ = Prune(l.Context(), l.cluster, l.place, 0) // it may see a snapshot that isn't whole
		}
		return nil
	})
	l.backUp(errRival)
}

// miss has a run fail on one tenant, and then prunes.
func (l *life) miss() {
	fault, name := []*atomic.Value{&l.unreadable, &l.unlisted}[l.dice.IntN(2)], l.name()
	l.touch(name)
	l.backUp()
	want := maps.Clone(l.tenants)
	l.touch(name)
	fault.Store(name)
	result, err := l.run()
	fault.Store("")
	if err == nil || !slices.Equal(result.Missed, []string{name}) {
		l.Fatalf("the run that couldn't read %s gave %+v, %v", name, result, err)
	}
	l.prune()
	l.must(l.holds("", want))
}

// loseInStorage has storage lose all but the newest files of a tenant that is backed up, and ends that tenant.
func (l *life) loseInStorage() {
	name := l.name()
	l.commit(name, 0, 8*pages.PageSize, false)
	l.backUp()
	old := l.files(name)
	l.commit(name, 9, pages.PageSize, false)
	l.lose(name, old...)
	l.backUp()
	l.prune()
	l.must(l.holds("", l.tenants))
	l.remove(name)
}

// loseInPlace has the place lose an object, which the next run must replace.
func (l *life) loseInPlace() {
	if keys := slices.Concat(l.place.keys(filesFolder), l.place.keys(partsFolder)); len(keys) > 0 {
		l.place.objects.Delete(keys[l.dice.IntN(len(keys))])
		clear(l.good)
		l.backUp()
	}
}

// pruneAll may be refused, after a run that overlapped another. Otherwise it leaves exactly the latest snapshot.
func (l *life) pruneAll() {
	before := l.place.keys(snapshotsFolder)
	_, err := Prune(l.Context(), l.cluster, l.place, 0)
	if after := l.place.keys(snapshotsFolder); err == nil && !slices.Equal(after, before[max(len(before)-1, 0):]) {
		l.Fatalf("of %v a prune left %v", before, after)
	}
}

func live(t *testing.T, seeds uint64, names, most int, more func(*life) []func()) {
	defer func(usual time.Duration) { progressEvery = usual }(progressEvery)
	progressEvery = 0
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l := &life{newRig(t), rand.New(rand.NewPCG(seed, 0)), someNames(names), most, map[string]map[string]books{}}
			steps := append(more(l), l.write, l.write, l.write, func() { l.remove(l.name()) }, func() { l.backUp() }, l.interrupt, l.pruneAll)
			for range 25 {
				steps[l.dice.IntN(len(steps))]()
			}
			l.backUp()
			ids, err := IDs(t.Context(), l.place)
			l.must(err)
			for _, id := range ids {
				if want, ok := l.good[id]; ok {
					l.must(l.holds(id, want))
				}
			}
		})
	}
}

func TestEverySnapshotThatWasCalledGoodRestoresExactly(t *testing.T) {
	live(t, 12, 8, 4, func(l *life) []func() { return []func(){l.overlap, l.miss, l.loseInStorage, l.loseInPlace} })
}

func TestRunsThatAreOftenInterruptedLeaveWholeSnapshots(t *testing.T) {
	live(t, 30, 24, 12, func(l *life) []func() { return []func(){l.interrupt, l.interrupt} })
}

func TestAMissedTenantIsNotGivenItsNamesakesCopy(t *testing.T) {
	r := newRig(t)
	r.touch("a")
	r.mustRun()
	r.remove("a")
	r.touch("a")
	r.unreadable.Store("a")
	if result, err := r.run(); err == nil || result.Tenants != 0 {
		t.Errorf("the run gave %+v, %v", result, err)
	}
}

func TestAPassReadsOnlyNewFilesAndPruningErasesTheDeleted(t *testing.T) {
	r, names := newRig(t), someNames(40)
	r.touch(names...)
	r.mustRun()
	r.reads.Store(0)
	r.touch(names[5])
	gone := r.tenants[names[6]].id.String()
	r.remove(names[6])
	if result := r.mustRun(); r.reads.Load() != 1 || result.Changed != 1 {
		t.Fatalf("%+v after %d reads", result, r.reads.Load())
	}
	r.prune()
	r.must(r.holds("", r.tenants))
	if left := r.place.keys(filesFolder + "/" + gone[:2] + "/" + gone); len(left) > 0 {
		t.Fatalf("the deleted tenant has the files %v", left)
	}
}

func TestATenantThatCantBeReadKeepsItsEarlierBackup(t *testing.T) {
	r := newRig(t)
	r.touch("a", "b")
	r.mustRun()
	want := maps.Clone(r.tenants)
	r.touch("a", "b")
	after := time.Now()
	r.unreadable.Store("a")
	want["b"] = r.tenants["b"]
	if result, err := r.run(); err == nil || !slices.Equal(result.Missed, []string{"a"}) {
		t.Fatalf("%+v, %v", result, err)
	}
	r.must(r.holds("", want))

	reader := r.reader("")
	if warning, err := reader.snapshot.Stale(t.Context(), r.place, "a"); err != nil || !strings.Contains(warning, "older") {
		t.Errorf("the warning is %q, %v", warning, err)
	}
	if err := reader.Read(t.Context(), "a", api.Point{AtTime: &after}, func(Copy) error { return nil }); err == nil || !strings.Contains(err.Error(), "older") {
		t.Errorf("reading it at a time after its copy gave %v", err)
	}
}

func TestAFileThatNobodyHasIsReported(t *testing.T) {
	r := newRig(t)
	r.commit("content", 0, 8*pages.PageSize, false)
	r.touch("history", "history")
	lost := map[string][]string{"content": r.files("content"), "history": r.files("history")[:1]}
	r.touch("content", "history")
	for name, files := range lost {
		r.lose(name, files...)
	}
	if result, err := r.run(); err == nil || !slices.Equal(result.Missed, []string{"content"}) || !slices.Equal(result.Gaps, []string{"history"}) {
		t.Errorf("the run gave %+v, %v", result, err)
	}
	if problems, err := r.reader("").Check(t.Context(), false); err != nil || len(problems) != 1 || !strings.Contains(problems[0].What, "history") {
		t.Errorf("the check gave %+v, %v", problems, err)
	}
}

// unsure is a group of six in which some files are only on a holder that is down.
type unsure struct {
	storage.Storage
	away map[string][]string
	back *atomic.Bool
}

func (s unsure) ListFiles(ctx context.Context, name string, opts ...storage.FilesOption) ([]storage.File, error) {
	if s.back.Load() {
		return s.Storage.ListFiles(ctx, name, opts...)
	}
	if !slices.Contains(opts, storage.MayBeIncomplete) {
		return nil, storage.ErrUnlisted
	}
	files, err := s.Storage.ListFiles(ctx, name, opts...)
	return slices.DeleteFunc(files, func(f storage.File) bool { return slices.Contains(s.away[name], f.Name) }), err
}

func TestABackupGoesByTheFilesAtHandAndFetchesTheRestLater(t *testing.T) {
	r := newRig(t)
	r.commit("content", 0, 8*pages.PageSize, false)
	r.touch("history", "history")
	away := map[string][]string{"content": r.files("content"), "history": r.files("history")[:1]}
	r.touch("content", "history", "whole")
	var back atomic.Bool
	r.admin.Storage = unsure{r.storage, away, &back}
	if result, err := r.run(); err == nil || !slices.Equal(result.Missed, []string{"content"}) || !slices.Equal(result.Gaps, []string{"history"}) {
		t.Errorf("the run gave %+v, %v", result, err)
	}
	back.Store(true)
	r.mustRun()
	if problems, err := r.reader("").Check(t.Context(), true); err != nil || len(problems) > 0 {
		t.Errorf("the check gave %+v, %v", problems, err)
	}
}

func TestPruningDeletesOnlyWhatARunWrote(t *testing.T) {
	r := newRig(t)
	id := lease.NewTenantID().String()
	foreign := []string{"files/ab/2-1", "files/contracts/2026.pdf", "index/index.html", "snapshots/2026-12-01-vm.img", "snapshots/vm/disk.img"}
	ours := []string{"files/" + id[:2] + "/" + id + "-2-1", "files/" + id[:2] + "/" + id + "-2-2.20200101T000000.000Z.partial-77"}
	for _, key := range slices.Concat(foreign, ours) {
		r.place.objects.Store(key, []byte("old"))
	}
	want := slices.Concat(foreign, []string{"place", snapshotKey(r.mustRun().Snapshot)})
	r.prune()
	if left := r.place.keys(""); !slices.Equal(left, slices.Sorted(slices.Values(want))) {
		t.Errorf("the place has %v", left)
	}
	r.place.objects.Store(s3.IdentityKey, []byte("a cluster's"))
	if _, err := r.run(); !errors.Is(err, errStorage) {
		t.Errorf("a run into a cluster's storage gave %v", err)
	}
}

func TestNothingIsPrunedWhileTheLatestSnapshotIsNotWhole(t *testing.T) {
	r := newRig(t)
	r.touch("a")
	first, want, old := r.mustRun(), maps.Clone(r.tenants), r.place.keys(filesFolder)
	r.touch("a")
	r.mustRun()
	for _, key := range r.place.keys(filesFolder) {
		if !slices.Contains(old, key) {
			r.place.objects.Delete(key)
		}
	}
	if _, err := Prune(t.Context(), r.cluster, r.place, 0); err == nil {
		t.Error("it pruned")
	}
	r.must(r.holds(first.Snapshot, want))
}

func TestPruningGoesOnAfterAClockThatWasAhead(t *testing.T) {
	r := newRig(t)
	for _, day := range []time.Duration{-3, 365, -2, -1, 0, 0} {
		r.ahead.Store(int64(day * 24 * time.Hour))
		r.mustRun()
	}
	_, err := PruneIfDue(t.Context(), r.cluster, r.place, 2)
	r.must(err)
	if ids := r.place.keys(snapshotsFolder); len(ids) != 3 {
		t.Errorf("the snapshots are %v", ids)
	}
}

func TestOneSnapshotIsKeptForEachDayThatHasAny(t *testing.T) {
	all := []dated{{"1", "Jan 1"}, {"2", "Jan 4"}, {"3", "Jan 4"}, {"4", "Jan 6"}, {"5", "Jan 7"}, {"6", "Jan 7"}}
	for days, want := range map[int][]dated{0: all[5:], 2: {all[5], all[3], all[2]}, 7: {all[5], all[3], all[2], all[0]}} {
		if got := kept(all, days); !slices.Equal(got, want) {
			t.Errorf("for %d days: %q", days, got)
		}
	}
	due := func(all []dated, days int) bool { return len(all) > 0 && len(surplus(all, days)) > 0 }
	if !due(all, 7) || due(all[2:], 7) || !due(all[2:], 1) || due(nil, 7) {
		t.Error("pruning is due exactly when an earlier day has a snapshot too many")
	}
}

func TestARunAfterAnInterruptedOneHasEachTenantOnce(t *testing.T) {
	defer func(usual time.Duration) { progressEvery = usual }(progressEvery)
	progressEvery = 0
	r, end := newRig(t), someNames(1)[0]
	r.touch("a", "b", "z")
	r.mustRun()
	r.remove("b")
	r.touch("c", "d", end, "y", "z") // a new part ends on the second page, inside the old one
	full := func(key string) error {
		if strings.HasPrefix(key, filesFolder) && len(r.place.keys(progressKey)) > 0 {
			return errFull
		}
		return nil
	}
	r.place.before.Store(&full)
	if _, err := r.run(); !errors.Is(err, errFull) {
		t.Fatal(err)
	}
	r.place.before.Store(nil)
	r.must(r.holds(r.mustRun().Snapshot, r.tenants))
}

func TestAGapThatAnInterruptedRunFoundIsReportedOnceByTheNext(t *testing.T) {
	defer func(usual time.Duration) { progressEvery = usual }(progressEvery)
	progressEvery = 0
	r := newRig(t)
	r.touch("a", "a")
	lost := r.files("a")[0]
	r.touch("a", "c", "d", someNames(1)[0], "y", "z")
	r.lose("a", lost)
	full := func(key string) error {
		if strings.HasPrefix(key, snapshotsFolder) {
			return errFull
		}
		return nil
	}
	r.place.before.Store(&full)
	for range 2 {
		if _, err := r.run(); !errors.Is(err, errFull) {
			t.Fatal(err)
		}
	}
	r.place.before.Store(nil)
	r.touch("a")
	if result, err := r.run(); err == nil || !slices.Equal(result.Gaps, []string{"a"}) {
		t.Errorf("the run gave %+v, %v", result, err)
	}
	r.mustRun()
}

func TestABackupGoesOnAfterStorageHasGoneBackToACopy(t *testing.T) {
	r, old := newRig(t), memory.New()
	head, err := r.admin.Provisioner.Empty(t.Context(), "a", nil)
	r.must(errors.Join(err, old.Publish(t.Context(), "a", head)))
	for _, s := range []storage.Storage{r.storage, old} { // each with a new worker, and under the same lease
		r.storage, r.admin.Storage, r.cache = s, s, pagestest.NewCache(t, s)
		r.admin.Provisioner = provision.New(s, r.cache, "", nil)
		r.tenants["a"] = books{id: head.Tenant, past: map[lease.TXID][]byte{}}
		r.touch("a")
		r.must(r.holds(r.mustRun().Snapshot, r.tenants))
	}
}
