package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

// crashAfterPublishing returns the directory of a worker that crashed as its publish of a head returned.
func crashAfterPublishing(t *testing.T, s storage.Bindable, name string) string {
	dir := t.TempDir()
	n, err := Join(config("a", dir))
	must(t, err)
	began := time.Now() // an earlier save that is slow also keeps the publish from waiting
	b, err := n.UseStorage(s, "")
	must(t, err)
	left := map[string][]byte{}
	keep := func(file string) {
		path := filepath.Join(dir, "cluster", file)
		left[path], _ = os.ReadFile(path)
	}
	keep("mark")
	must(t, b.Storage().Publish(t.Context(), name, storagetest.Head(1, 1)))
	if time.Since(began) >= saveWait { // this machine's disk counted as failing
		saved, _ := b.frontier.ask()
		<-saved
	}
	keep("frontier.0")
	keep("frontier.1")
	must(t, n.Close())
	for path, content := range left {
		must(t, os.Remove(path))
		must(t, os.WriteFile(path, content, 0o600))
	}
	return dir
}

func TestACopyThatLacksOnlyTheLastHeadBeforeACrashIsRefused(t *testing.T) {
	for _, name := range []string{"near", "far"} {
		own := twoGroups{unchecked{founded(t)}, memory.New(), new([2]atomic.Bool)}
		old := twoGroups{unchecked{copyOf(t, own)}, memory.New(), own.down}
		dir := crashAfterPublishing(t, own, name)
		read := func(s storage.Bindable) error {
			n, err := Join(config("a", dir))
			must(t, err)
			defer n.Close()
			b, err := n.UseStorage(s, "")
			must(t, err)
			_, err = b.Storage().Read(t.Context(), name)
			return err
		}
		for start := range 3 {
			if err := read(old); !errors.Is(err, storage.ErrWrongStorage) {
				t.Errorf("start %d on a copy without %s: %v", start, name, err)
			}
		}
		must(t, read(own))

		dir = crashAfterPublishing(t, own, name)
		must(t, os.Remove(filepath.Join(dir, "cluster", "mark")))
		must(t, errors.Join(read(old), read(old)))
	}
}

func TestAWorkerGoesByTheLastHeadsOfAnotherThatHasNotReachedStorage(t *testing.T) {
	own := founded(t)
	old, down := unchecked{copyOf(t, own)}, new([2]atomic.Bool)
	down[0].Store(true)
	crashed, other := join(t, "a", crashAfterPublishing(t, unchecked{own}, "near")), join(t, "b", t.TempDir())
	_, err := crashed.UseStorage(twoGroups{old, memory.New(), down}, "")
	must(t, err)
	other.change(func() { other.roster.announced(crashed.member()) })
	other.rebuild()
	b, err := other.UseStorage(old, "")
	must(t, err)
	if err := b.checkFrontiers(b.exchangeAll(t.Context(), []string{"a"}, time.Minute)); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the copy gave %v", err)
	}
}

func TestAHeadThatIsSentAgainDisplacesNoOther(t *testing.T) {
	b, err := join(t, "a", t.TempDir()).UseStorage(unchecked{founded(t)}, "")
	must(t, err)
	early, late := olddisk.Landmark{Name: "early"}, olddisk.Landmark{Name: "late"}
	_ = b.leave(t.Context(), early, func() error { return errDown }) // though storage took it
	must(t, b.leave(t.Context(), late, func() error { return nil }))
	must(t, b.leave(t.Context(), early, func() error { return nil }))
	if got := b.frontier.landmarks(); len(got) != 2 {
		t.Errorf("the frontier is %v", got)
	}
}

func TestADiskThatHangsHoldsUpOnlyTheFirstWhoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := time.Hour
		s := &saver{save: func() { time.Sleep(disk); disk = time.Millisecond }}
		wait := func(want time.Duration) {
			t.Helper()
			began := time.Now()
			if s.await(t.Context()); time.Since(began) != want {
				t.Errorf("waited %v, not %v", time.Since(began), want)
			}
		}
		wait(saveWait)
		wait(0)
		time.Sleep(time.Hour)
		wait(time.Millisecond)
	})
}

func TestARunningWorkerLooksForItsLastHeadsAfterAnOutage(t *testing.T) {
	b, err := join(t, "a", t.TempDir()).UseStorage(unchecked{founded(t)}, "")
	must(t, err)
	lacked := olddisk.Landmark{Name: "near", Version: storagetest.Head(1, 1).Version}
	must(t, b.leave(t.Context(), lacked, func() error { return nil }))
	must(t, b.confirm(t.Context()))
	b.doubtFirstGroup()
	for start := time.Now(); b.Wrong() == nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the copy passed")
		}
	}
}

func TestACopyThatLacksATenantsHeadIsRefusedWhileItsWriterIsOff(t *testing.T) {
	own, dir := unchecked{founded(t)}, t.TempDir()
	old, writer := unchecked{copyOf(t, own)}, join(t, "a", t.TempDir())
	keeper, err := Join(config("b", dir))
	must(t, err)
	_, err = keeper.UseStorage(own, "")
	must(t, err)
	writer.change(func() { writer.roster.announced(keeper.member()) })
	writer.rebuild()
	b, err := writer.UseStorage(own, "")
	must(t, err)
	began := time.Now()
	must(t, b.Storage().Publish(t.Context(), "near", lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Members: []lease.Member{{Node: "a"}}}))
	if time.Since(began) >= saveWait { // the keeper counted as failing
		lodged, _ := b.frontier.lodging.ask()
		<-lodged
	}
	must(t, keeper.Close())
	must(t, os.RemoveAll(filepath.Join(dir, "cluster", "view"))) // so that it can't ask the writer

	b, err = join(t, "b", dir).UseStorage(old, "")
	must(t, err)
	if _, err := b.Storage().Read(t.Context(), "near"); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the copy gave %v", err)
	}
}
