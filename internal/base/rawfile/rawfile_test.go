package rawfile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"paddock/internal/base/loop"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestItActsAsTheFileDoesWhetherCachedOrNot(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	s := newSyncer(t)
	var want []byte
	rapid.Check(t, func(t *rapid.T) {
		place := rapid.IntRange(0, 20_000)
		at, data := place.Draw(t, "write at"), bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, 1+place.Draw(t, "write"))
		if err := s.WriteAndSync(f, data, int64(at)); err != nil {
			t.Fatal(err)
		}
		want = append(want, make([]byte, max(at+len(data)-len(want), 0))...)
		copy(want[at:], data)
		if rapid.Bool().Draw(t, "evict") {
			if err := unix.Fadvise(int(f.Fd()), int64(at), 0, unix.FADV_DONTNEED); err != nil {
				t.Fatal(err)
			}
		}
		at, got := place.Draw(t, "read at"), make([]byte, 1+2*place.Draw(t, "read"))
		n, err := ReadAt(f, got, int64(at))
		if !bytes.Equal(got[:n], want[min(at, len(want)):min(at+len(got), len(want))]) || (err == nil) != (n == len(got)) {
			t.Fatalf("read %d of %d bytes, %v", n, len(got), err)
		}
	})
}

// A waitingSyncer waits for each of its jobs.
type waitingSyncer struct {
	*Syncer
	outcomes chan error
}

func (s waitingSyncer) WriteAndSync(f *os.File, data []byte, at int64) error {
	s.Start(f, data, at)
	return <-s.outcomes
}

func newSyncer(t *testing.T) waitingSyncer {
	outcomes := make(chan error)
	s, err := NewSyncer(loop.Watch, func(err error) { outcomes <- err })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return waitingSyncer{s, outcomes}
}

func TestAFailedWriteOrFsyncIsReported(t *testing.T) {
	s := newSyncer(t)
	for path, want := range map[string]error{"/dev/full": unix.ENOSPC, os.DevNull: unix.EINVAL} { // which has no fsync
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(s.WriteAndSync(f, []byte{1}, 0), f.Close()); !errors.Is(err, want) {
			t.Errorf("%s gave %v, want %v", path, err, want)
		}
	}
}

// The thread runs Go code behind the runtime's back, so everything that the runtime does to threads is done to it.
func TestTheThreadSurvivesCollectionsProfilesAndItsOwnEnd(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if pprof.StartCPUProfile(io.Discard) == nil {
		defer pprof.StopCPUProfile()
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	ctx, stop := context.WithCancel(t.Context())
	var meddler sync.WaitGroup
	defer meddler.Wait()
	defer stop()
	meddler.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			runtime.GC()
			runtime.GOMAXPROCS(1 + i%3)
			runtime.Stack(make([]byte, 1<<16), true)
			time.Sleep(time.Millisecond)
		}
	})
	s := newSyncer(t)
	for i := range 300 {
		want, got := bytes.Repeat([]byte{byte(i)}, 1+i*37), make([]byte, 1+i*37)
		err := s.WriteAndSync(f, want, int64(i))
		if _, readErr := f.ReadAt(got, int64(i)); err != nil || readErr != nil || !bytes.Equal(got, want) {
			t.Fatalf("write %d: %v, %v", i, err, readErr)
		}
		if i%50 == 0 {
			time.Sleep(linger + time.Duration(i-100)*10*time.Microsecond)
		}
	}
}
