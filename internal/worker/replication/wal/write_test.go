package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

// A write begins in the block that holds the last acknowledged entries. Whichever of its sectors reach the disk, those stay.
func TestATornWriteLosesNothingAcknowledged(t *testing.T) {
	const sector, used = 512, 256 << 10
	dir, r := t.TempDir(), rand.New(rand.NewPCG(7, 8))
	l := openLog(t, dir)
	defer l.mustClose()
	image := func() []byte {
		b := make([]byte, used)
		if err := l.segments.readAt(b, 0); err != nil {
			t.Fatal(err)
		}
		return b
	}
	written := l.add(r, 1, 10)
	l.sync()
	crashed := &segments{dir: t.TempDir(), files: map[uint64]*segment{}}
	for range 40 {
		torn, acknowledged := image(), len(written)
		written = append(written, l.add(r, 1+r.IntN(4), 1500)...)
		l.sync()
		for at, after := 0, image(); at < used; at += sector {
			if r.IntN(2) == 0 {
				copy(torn[at:at+sector], after[at:])
			}
		}
		if err := os.WriteFile(crashed.path(0), torn, 0o600); err != nil {
			t.Fatal(err)
		}
		var found []stored
		if err := crashed.replay(0, make([]byte, used), func(offset uint64, entry []byte) error {
			found = append(found, stored{offset, bytes.Clone(entry)})
			return nil
		}); err != nil || crashed.closeFiles() != nil {
			t.Fatal(err)
		}
		if len(found) < acknowledged || !slices.EqualFunc(found, written[:len(found)], stored.equal) {
			t.Fatalf("found %d entries, of %d acknowledged and %d written", len(found), acknowledged, len(written))
		}
	}
}

func TestAnFsyncsOutcomeIsReportedWithOrWithoutAIO(t *testing.T) {
	kernel, err := newAIO()
	if err != nil {
		t.Log("this kernel has no AIO to give:", err)
	}
	defer kernel.close()
	for _, dir := range []string{t.TempDir(), "/dev/shm"} {
		f, err := os.CreateTemp(dir, "paddock-log")
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		defer os.Remove(f.Name())
		for _, a := range []*aio{kernel, nil} {
			w := writer{aio: a}
			for _, size := range []int{1, maxRawWrite + 1} {
				if err := w.writeAndSync(f, make([]byte, size), 0); err != nil {
					t.Errorf("%d bytes in %s: %v", size, dir, err)
				}
			}
		}
		if kernel != nil && (!kernel.submit(f.Fd()) || kernel.await(kernel.reap) != nil) {
			t.Errorf("an fsync in %s would block a thread", dir)
		}
	}
	// These have no fsync.
	for _, path := range []string{"/proc/self/stat", os.DevNull} {
		f, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if kernel.fdatasync(f.Fd()) == nil {
			t.Errorf("%s was synced", path)
		}
	}
}

func TestASlowDiskEndsRawWritesForAWhile(t *testing.T) {
	began := time.Unix(0, 0)
	for _, c := range []struct{ write, sync, wary time.Duration }{
		{usualWrite, usualSync, 0},
		{usualWrite + time.Millisecond, 0, waryFactor * time.Millisecond},
		{0, usualSync + time.Millisecond, waryFactor * time.Millisecond},
		{0, time.Minute, maxWary},
	} {
		var w writer
		synced := began.Add(c.write + c.sync)
		w.learn(began, began.Add(c.write), synced)
		w.learn(synced, synced, synced)
		if got := w.waryUntil.Sub(synced); got != c.wary {
			t.Errorf("after %+v it is wary for %v", c, got)
		}
	}
}
