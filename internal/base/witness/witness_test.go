package witness

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"paddock/internal/base/olddisk"
)

func mustOpen(t testing.TB, directory uint64) *File {
	t.Helper()
	w, err := Open("test", directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = w.Erase() })
	return w
}

func TestOnlyTheNextProcessReadsAWitness(t *testing.T) {
	t.Parallel()
	directory := rand.Uint64()
	w := mustOpen(t, directory)
	if err := w.Set(olddisk.Position{Incarnation: 1, Start: 2, Count: 3}); err != nil || w.Found() != (olddisk.Position{}) {
		t.Fatalf("a new witness has %v, and gave %v", w.Found(), err)
	}
	w.Raise(9)
	w.Raise(5)
	if _, err := Open("test", directory); err == nil {
		t.Fatal("a witness was read while its process ran")
	}
	_ = w.Close()
	if w = mustOpen(t, directory); w.Found() != (olddisk.Position{Incarnation: 1, Start: 2, Count: 9}) {
		t.Errorf("the next process found %v", w.Found())
	}
	_, _ = w.Erase(), w.Close()
	if found := mustOpen(t, directory).Found(); found != (olddisk.Position{}) {
		t.Errorf("an erased witness has %v", found)
	}
}

func TestAWitnessThatWasCopiedBackProvesNothing(t *testing.T) {
	t.Parallel()
	for what, c := range map[string]struct {
		bytes int
		count uint64
	}{"a copy": {size, 0}, "release 0.4.0's": {sealAt, 3}} {
		directory := rand.Uint64()
		w := mustOpen(t, directory)
		err := w.Set(olddisk.Position{Start: 2, Count: 3})
		copied, _ := os.ReadFile(w.file.Name())
		w.Raise(9)
		time.Sleep(50 * time.Millisecond) // for the kernel's coarse clock
		if err := errors.Join(err, w.Close(), os.WriteFile(w.file.Name(), copied[:c.bytes], 0o600)); err != nil {
			t.Fatal(err)
		}
		if found := mustOpen(t, directory).Found(); found.Count != c.count {
			t.Errorf("%s has %v", what, found)
		}
	}
}

func TestAPageFaultLeavesAWitnessGood(t *testing.T) {
	t.Parallel()
	directory := rand.Uint64()
	w := mustOpen(t, directory)
	page := unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(w.count), -countAt)), size)
	err := errors.Join(w.Set(olddisk.Position{Start: 2}), unix.Madvise(page, unix.MADV_DONTNEED))
	w.Raise(9)
	if err = errors.Join(err, w.Close()); err != nil || mustOpen(t, directory).Found().Count != 9 {
		t.Error("the witness is lost", err)
	}
}

func TestAProcessThatErasesAllLeavesNoWitness(t *testing.T) {
	directory := rand.Uint64()
	w := mustOpen(t, directory)
	if err := errors.Join(w.Set(olddisk.Position{Start: 2}), EraseAll(), w.Close()); err != nil || mustOpen(t, directory).Found().Start != 0 {
		t.Error("the witness is left", err)
	}
}

func TestAStartGetsTheWitnessOfAProcessThatIsStillDying(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		directory := rand.Uint64()
		dying := mustOpen(t, directory)
		dying.Raise(7)
		time.AfterFunc(100*time.Millisecond, func() { _ = dying.file.Close() }) // and its page stays mapped
		if found := mustOpen(t, directory).Found(); found.Count != 7 {
			t.Errorf("the next process found %v", found)
		}
	})
}

func TestAFolderThatOthersCanWriteOrThatIsNotInMemoryHoldsNoWitness(t *testing.T) {
	t.Parallel()
	folder, err := os.MkdirTemp("/dev/shm", "paddock-test")
	if err != nil {
		t.Fatal(err)
	}
	defer os.Remove(folder)
	if err := prepare(folder); err != nil {
		t.Error(err)
	}
	if err := os.Chmod(folder, 0o777); err != nil || prepare(folder) == nil {
		t.Error("a folder that all can write passed", err)
	}
	if prepare("/proc/self/fd") == nil {
		t.Error("a folder of another file system passed")
	}
}

func TestASweepSparesTheNewestAndThoseInUse(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	for i, name := range []string{"held", "old", "recent"} {
		file, err := lock(filepath.Join(folder, name), os.O_CREATE)
		if err != nil || os.Chtimes(file.Name(), time.Time{}, time.Unix(int64(i+1), 0)) != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if name != "held" {
			file.Close()
		}
	}
	sweep(folder, 1)
	if left, _ := filepath.Glob(folder + "/*"); !slices.Equal(left, []string{folder + "/held", folder + "/recent"}) {
		t.Errorf("the sweep left %q", left)
	}
}

func BenchmarkRaise(b *testing.B) {
	w := mustOpen(b, rand.Uint64())
	for count := uint64(1); b.Loop(); count++ {
		w.Raise(count)
	}
}
