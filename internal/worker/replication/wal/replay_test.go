package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

// mustFind starts the log twice, since what one start knows the next must know too.
func mustFind(t *testing.T, dir string, want []stored, damagedAfter int) {
	t.Helper()
	for range 2 {
		l := openLog(t, dir)
		if !slices.EqualFunc(l.found, want, stored.equal) || !slices.Equal(l.damage, []int{damagedAfter}) {
			t.Fatalf("found %d entries with damage after %v, want %d with damage after %d", len(l.found), l.damage, len(want), damagedAfter)
		}
		for _, e := range want {
			if got, err := l.read(e); err != nil || !bytes.Equal(got, e.content) {
				t.Fatalf("the entry at %d gave %v", e.offset, err)
			}
		}
		want = append(slices.Clip(want), l.addTogether(rand.New(rand.NewPCG(1, 1)), 1, 10)...)
		if err := l.Scrub(func() bool { return true }); err != nil {
			t.Fatalf("the scrub found what the start knew: %v", err)
		}
		l.mustClose()
	}
}

// outside returns the entries that have no byte in the span, and how many of them come before it.
func outside(entries []stored, s span) (rest []stored, before int) {
	for _, e := range entries {
		if e.offset+Overhead+uint64(len(e.content)) <= s.from {
			before++
		} else if e.offset < s.to {
			continue
		}
		rest = append(rest, e)
	}
	return rest, before
}

func TestDamageHidesNoSoundEntryAndIsReported(t *testing.T) {
	for seed := range uint64(8) {
		dir, r := t.TempDir(), rand.New(rand.NewPCG(seed, 6))
		l := openLog(t, dir)
		var written []stored
		for range 6 {
			written = append(written, l.addTogether(r, 1+r.IntN(8), 3000)...)
		}
		end := l.End()
		if seed%2 == 0 { // so that only the next segment can say where this one ended
			l.mustClose()
			l = openLog(t, dir)
		}
		written = append(written, l.addTogether(r, 1, 10)...)
		l.mustClose()

		from := []uint64{headerSize, end - 1, written[r.IntN(len(written)-1)].offset, headerSize + r.Uint64N(end-headerSize)}[seed%4]
		hit := span{from, min(from+1+r.Uint64N(1<<r.IntN(14)), end)}
		image, err := os.ReadFile(segmentFile(dir, 0))
		if err != nil {
			t.Fatal(err)
		}
		for at := hit.from; at < hit.to; at++ {
			image[at] ^= 1 + byte(r.IntN(255))
		}
		overwrite(t, dir, hit.from, image[hit.from:hit.to])
		want, before := outside(written, hit)
		mustFind(t, dir, want, before)
	}
}

func TestBytesInAnEntryNeverPassForOne(t *testing.T) {
	dir := t.TempDir()
	l := openLog(t, dir)
	var forged []byte
	for _, key := range []uint64{0, keyOf(0)} {
		at := func() uint64 { return l.End() + beaconSize + Overhead + uint64(len(forged)) }
		forged = appendEntry(forged, nil, []byte("forged"), at(), key)
		forged = beacon{key, at()}.append(forged, at())
		forged = appendEntry(forged, nil, []byte("forged"), at(), key)
	}
	offset := l.Append(nil, forged)
	l.Sync()
	l.sync()
	want := l.addTogether(rand.New(rand.NewPCG(1, 2)), 2, 10)
	l.mustClose()
	overwrite(t, dir, offset, make([]byte, Overhead))
	mustFind(t, dir, want, 0)
}

func TestAFileThatIsMissingOrCutShortIsDamage(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"deleted": os.Remove,
		"cut":     func(path string) error { return os.Truncate(path, headerSize) },
	} {
		for _, victim := range []int{0, 1, 2} {
			dir, r := t.TempDir(), rand.New(rand.NewPCG(3, 4))
			var written []stored
			for range 3 {
				l := openLog(t, dir)
				written = append(written, l.addTogether(r, 1, 100)...)
				l.awaitSpare()
				l.mustClose()
			}
			if err := harm(segmentFile(dir, written[victim].offset)); err != nil {
				t.Fatal(name, err)
			}
			mustFind(t, dir, slices.Delete(written, victim, victim+1), victim)
		}
	}
}

func TestOnlyASegmentThatWasNotReleasedIsMissedAtTheFront(t *testing.T) {
	for _, noted := range []bool{true, false} { // as by 0.2.0, or on a full disk
		dir, r := t.TempDir(), rand.New(rand.NewPCG(3, 4))
		var written []stored
		for i := range 3 {
			l := openLog(t, dir)
			if written = append(written, l.addTogether(r, 1, 100)...); i == 2 {
				l.Release(written[1].offset)
				for _, err := os.Stat(segmentFile(dir, 0)); err == nil; _, err = os.Stat(segmentFile(dir, 0)) {
					time.Sleep(time.Millisecond)
				}
			}
			l.mustClose()
		}
		if !noted {
			if err := os.Remove(filepath.Join(dir, fmt.Sprintf(frontFormat, SegmentSize))); err != nil {
				t.Fatal(err)
			}
		}
		l := openLog(t, dir)
		if l.mustClose(); l.damage != nil || !slices.EqualFunc(l.found, written[1:], stored.equal) {
			t.Fatalf("found %d entries, with damage after %v", len(l.found), l.damage)
		}
		if err := os.Remove(segmentFile(dir, written[1].offset)); err != nil {
			t.Fatal(err)
		}
		mustFind(t, dir, written[2:], 0)
	}
}

func (l *testLog) awaitSpare() {
	s := l.segments
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.next <= s.writing+SegmentSize {
		s.changed.Wait()
	}
}

func withBadSectors(t *testing.T, path string, bad span) {
	t.Cleanup(func() { readFile = (*os.File).ReadAt })
	readFile = func(f *os.File, b []byte, at int64) (int, error) {
		if f.Name() == path && uint64(at) < bad.to && uint64(at)+uint64(len(b)) > bad.from {
			return 0, syscall.EIO
		}
		return f.ReadAt(b, at)
	}
}

func TestABadSectorIsDamageAndABadDiskIsRefused(t *testing.T) {
	for _, writes := range []int{1, 20} {
		dir, r := t.TempDir(), rand.New(rand.NewPCG(5, 6))
		l := openLog(t, dir)
		var written []stored
		for range writes {
			written = append(written, l.addTogether(r, 20/writes, 3000)...)
		}
		l.mustClose()

		withBadSectors(t, segmentFile(dir, 0), span{0, SegmentSize})
		if _, err := Open(Config{Dir: dir}, Replay{}); !errors.Is(err, syscall.EIO) {
			t.Fatalf("a log of which nothing can be read gave %v", err)
		}
		bad := span{readBlock, 2 * readBlock}
		withBadSectors(t, segmentFile(dir, 0), bad)
		want, before := outside(written, bad)
		if writes == 1 { // nothing says how far the one write went
			l = openLog(t, dir)
			l.mustClose()
			if !slices.EqualFunc(l.found, want, stored.equal) || !slices.Equal(l.damage, []int{before, len(want)}) {
				t.Errorf("found %d entries of %d, with damage after %v", len(l.found), len(want), l.damage)
			}
			continue
		}
		mustFind(t, dir, want, before)
	}
}

func TestARestartSkipsNoSegment(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(7, 8))
	for start := range uint64(3) {
		l := openLog(t, dir)
		if got := l.addTogether(r, 1, 10)[0].offset / SegmentSize; got != start {
			t.Fatalf("start %d writes to segment %d", start, got)
		}
		l.awaitSpare()
		l.mustClose()
	}
}

func TestALogOfVersionOneGoesOn(t *testing.T) {
	dir, image := t.TempDir(), append([]byte(magic), 1, ^byte(1), 0, 0, 0)
	var want []stored
	for _, content := range []string{"one", "two"} {
		want = append(want, stored{uint64(len(image)), []byte(content)})
		image = appendEntry(image, nil, []byte(content), uint64(len(image)), 0)
	}
	if err := os.WriteFile(segmentFile(dir, 0), append(image, make([]byte, SegmentSize-len(image))...), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		l := openLog(t, dir)
		_, err := l.read(want[1])
		if err = errors.Join(err, l.Scrub(func() bool { return true })); err != nil || l.damage != nil || !slices.EqualFunc(l.found, want, stored.equal) {
			t.Fatalf("found %d entries of %d, with damage after %v: %v", len(l.found), len(want), l.damage, err)
		}
		want = append(want, l.addTogether(rand.New(rand.NewPCG(1, 2)), 1, 10)...)
		l.mustClose()
	}
}
