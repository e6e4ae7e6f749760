package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/wire"
)

type stored struct {
	offset  uint64
	content []byte
}

func (s stored) equal(o stored) bool {
	return s.offset == o.offset && bytes.Equal(s.content, o.content)
}

type testLog struct {
	*Log
	t      *testing.T
	synced chan uint64
	found  []stored
	damage []int // how many entries were found before each
}

const testSecret = 42

func (l *testLog) replay() Replay {
	return Replay{
		Entry: func(offset uint64, entry []byte) error {
			l.found = append(l.found, stored{offset, bytes.Clone(entry)})
			return nil
		},
		Damage: func(uint64) { l.damage = append(l.damage, len(l.found)) },
	}
}

func openLog(t *testing.T, dir string) *testLog {
	t.Helper()
	l := &testLog{t: t, synced: make(chan uint64, 1<<16)}
	var err error
	fail := func(err error) { t.Error(err) }
	l.Log, err = Open(Config{Dir: dir, Secret: testSecret, Synced: func(upTo uint64) { l.synced <- upTo }, Failed: fail, Stuck: fail, watch: watchHere}, l.replay())
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func (l *testLog) add(r *rand.Rand, count, maxSize int) (added []stored) {
	for range count {
		content := bytes.Repeat([]byte{byte(r.Uint32())}, 1+r.IntN(maxSize))
		added = append(added, stored{l.Append(content[:1], content[1:]), content})
		l.Sync()
	}
	return added
}

// addTogether puts the entries on disk in one write, or two if a segment ends.
func (l *testLog) addTogether(r *rand.Rand, count, maxSize int) (added []stored) {
	for range count {
		content := bytes.Repeat([]byte{1 + byte(r.IntN(200))}, 1+r.IntN(maxSize))
		added = append(added, stored{l.Append(nil, content), content})
	}
	l.Sync()
	l.sync()
	return added
}

func (l *testLog) sync() {
	for end := l.End(); <-l.synced < end; {
		continue
	}
}

func (l *testLog) read(s stored) ([]byte, error) {
	contents, err := l.Read([]uint64{s.offset}, make([]byte, Overhead+len(s.content)))
	if err != nil {
		return nil, err
	}
	return contents[0], nil
}

func (l *testLog) mustClose() {
	if err := l.Close(); err != nil {
		l.t.Fatal(err)
	}
}

func segmentFile(dir string, offset uint64) string {
	return filepath.Join(dir, fmt.Sprintf(nameFormat, segmentOf(offset)))
}

func overwrite(t *testing.T, dir string, offset uint64, b []byte) {
	t.Helper()
	f, err := os.OpenFile(segmentFile(dir, offset), os.O_WRONLY, 0)
	if err == nil {
		_, err = f.WriteAt(b, int64(offset%SegmentSize))
	}
	if err := errors.Join(err, f.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestEntriesCanBeReadAtOnceAndAfterRestarts(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	var want []stored
	for range 3 {
		l := openLog(t, dir)
		if !slices.EqualFunc(l.found, want, stored.equal) || l.damage != nil {
			t.Fatalf("replayed %d entries, want the %d that were written. Damage: %v", len(l.found), len(want), l.damage)
		}
		want = append(want, l.add(r, 200, 200_000)...)
		for _, s := range want {
			if got, err := l.read(s); err != nil || !bytes.Equal(got, s.content) {
				t.Fatalf("entry at %d: %d bytes, %v", s.offset, len(got), err)
			}
		}
		l.mustClose()
	}
}

func TestRecycledSegmentsShowNothingOld(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(3, 4))
	l := openLog(t, dir)
	first := l.add(r, 1, 10)[0]
	var last []stored
	for range 12 {
		l.Release(l.End())
		last = l.add(r, 20, 1<<20)
		l.sync()
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if _, err := l.read(first); errors.Is(err, ErrReleased) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("a released entry gave %v", err)
		}
	}
	l.mustClose()

	l = openLog(t, dir)
	defer l.mustClose()
	if !slices.EqualFunc(l.found[len(l.found)-len(last):], last, stored.equal) || l.damage != nil {
		t.Errorf("the log doesn't end with the last entries written, or seems damaged: %v", l.damage)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	l := openLog(t, dir)
	l.Append([]byte("entry"), nil)
	l.Sync()
	l.mustClose()
	overwrite(t, dir, uint64(len(magic)), []byte{format + 1, ^byte(format + 1)})
	if _, err := Open(Config{Dir: dir}, Replay{}); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("opening a later version's log gave %v", err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("\x01\x00\x00\x00checksum!"), uint64(16), uint64(testSecret))
	f.Fuzz(func(t *testing.T, b []byte, offset, secret uint64) {
		b = b[:min(len(b), sizeMask)]
		for _, key := range []uint64{0, keyOf(secret)} { // of versions 1 and 2
			sound := appendEntry(nil, nil, b, offset, key)
			if content, ok := parse(sound, offset, key); !ok || !bytes.Equal(content, b) {
				t.Errorf("with key %d, an entry doesn't read as it was written", key)
			}
			for _, entry := range [][]byte{b, sound, sound[:len(sound)-1]} {
				if content, ok := parse(entry, offset, key); ok {
					_, elsewhere := parse(entry, offset+1, key)
					_, otherKey := parse(entry, offset, key^2)
					if elsewhere || otherKey || len(content) > len(entry)-Overhead {
						t.Error("an entry must be sound at its own offset, and with its own key, alone")
					}
				}
			}
		}
	})
}

func TestReadingADamagedEntryFails(t *testing.T) {
	dir := t.TempDir()
	l := openLog(t, dir)
	defer l.mustClose()
	written := l.add(rand.New(rand.NewPCG(5, 6)), 60, 1<<20)
	l.sync()
	const damaged = 5
	overwrite(t, dir, written[damaged].offset+Overhead, []byte{^written[damaged].content[0]})
	for i, s := range written {
		got, err := l.read(s)
		if i == damaged && !errors.Is(err, ErrCorrupt) || i != damaged && (err != nil || !bytes.Equal(got, s.content)) {
			t.Errorf("reading entry %d gave %d bytes, and %v", i, len(got), err)
		}
	}
}

func TestADamagedHeaderHidesNoEntry(t *testing.T) {
	dir := t.TempDir()
	l := openLog(t, dir)
	written := l.add(rand.New(rand.NewPCG(13, 14)), 5, 1000)
	l.mustClose()
	overwrite(t, dir, segmentOf(written[0].offset), []byte("P"))
	l = openLog(t, dir)
	defer l.mustClose()
	if !slices.EqualFunc(l.found, written, stored.equal) {
		t.Errorf("replayed %d entries of %d", len(l.found), len(written))
	}
}

// watchHere keeps a log's callbacks on goroutines of the test, and so on its clock.
func watchHere(fd int, do func()) (stop func(), _ error) {
	var over atomic.Bool
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for !over.Load() {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 10)
			_, _ = unix.Read(fd, make([]byte, 8))
			do()
		}
	})
	return func() { over.Store(true); watcher.Wait() }, nil
}
