package wal

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/lease"
)

const _ = uint(scrubStep - 2*lease.MaxRecord) // a record fits in a step, with its header

func TestAScrubFindsDamageAndNothingElse(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(11, 12))
	l := openLog(t, dir)
	written := l.add(r, 5, 1000)
	l.mustClose()
	overwrite(t, dir, l.End(), []byte("a torn write"))
	l = openLog(t, dir)
	defer l.mustClose()
	written = append(written, l.add(r, 30, lease.MaxRecord)...)
	l.sync()
	scrub := func() error { return l.Scrub(func() bool { return true }) }

	for _, i := range []int{0, 4, 5, 20, len(written) - 1} {
		e := written[i]
		overwrite(t, dir, e.offset+Overhead, []byte{^e.content[0]})
		if err := scrub(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("with entry %d damaged, the scrub gave %v", i, err)
		}
		overwrite(t, dir, e.offset+Overhead, e.content[:1])
	}
	for range 4 { // while segments are written, released and used again
		err := l.Scrub(func() bool {
			l.Release(l.End() - min(l.End(), SegmentSize))
			l.add(r, 3, lease.MaxRecord)
			return true
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestADeletedSegmentIsNoticedAndPutBack(t *testing.T) {
	for _, harm := range []func(dir string) error{
		func(dir string) error { return os.Remove(segmentFile(dir, 0)) },
		func(dir string) error { return fsutil.Replace(segmentFile(dir, 0), strings.NewReader("another file")) },
		os.RemoveAll,
	} {
		dir, r := t.TempDir(), rand.New(rand.NewPCG(13, 14))
		l := openLog(t, dir)
		written := l.addTogether(r, 3, 100)
		l.awaitSpare()
		if err := harm(dir); err != nil {
			t.Fatal(err)
		}
		written = append(written, l.addTogether(r, 3, 100)...)
		if err := l.Scrub(func() bool { return true }); !errors.Is(err, ErrCorrupt) {
			t.Errorf("the scrub gave %v", err)
		}
		l.mustClose()
		l = openLog(t, dir)
		if !slices.EqualFunc(l.found, written, stored.equal) || l.damage != nil {
			t.Errorf("found %d entries of %d, with damage after %v", len(l.found), len(written), l.damage)
		}
		l.mustClose()
	}
}

func TestAFailureOfTheUpkeepIsReportedAtOnce(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(15, 16))
	l := openLog(t, dir)
	l.addTogether(r, 1, 10)
	l.mustClose()
	l = openLog(t, dir)
	defer l.mustClose()
	l.addTogether(r, 1, 10)
	stuck := make(chan error)
	l.segments.stuck = func(err error) { stuck <- err }
	if err := os.Remove(segmentFile(dir, 0)); err != nil {
		t.Fatal(err)
	}
	l.Release(l.End())
	select {
	case err := <-stuck:
		if !errors.Is(err, os.ErrNotExist) {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("nobody heard that a segment couldn't be recycled")
	}
}
