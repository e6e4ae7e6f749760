package wal

import (
	"errors"
	"math/rand/v2"
	"testing"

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
