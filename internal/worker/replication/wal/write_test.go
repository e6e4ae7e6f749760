package wal

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

// A write begins in the block that holds the last acknowledged entries. Whichever of its sectors reach the disk, those stay.
func TestATornWriteLosesNothingAcknowledged(t *testing.T) {
	const sector, used = 512, 256 << 10
	dir, r := t.TempDir(), rand.New(rand.NewPCG(7, 8))
	l := openLog(t, dir)
	defer l.mustClose()
	image := func() []byte {
		b := make([]byte, SegmentSize)
		if err := l.segments.readAt(b, 0); err != nil {
			t.Fatal(err)
		}
		return b
	}
	written := l.add(r, 1, 10)
	l.sync()
	crashed := t.TempDir()
	for range 40 {
		torn, acknowledged := image(), len(written)
		written = append(written, l.addTogether(r, 1+r.IntN(4), 1500)...)
		for at, after := 0, image(); at < used; at += sector {
			if r.IntN(2) == 0 {
				copy(torn[at:at+sector], after[at:])
			}
		}
		if err := os.WriteFile(segmentFile(crashed, 0), torn, 0o600); err != nil {
			t.Fatal(err)
		}
		after := openLog(t, crashed)
		after.mustClose()
		if after.damage != nil {
			t.Fatal("a torn write was taken for damage")
		}
		if found := after.found; len(found) < acknowledged || !slices.EqualFunc(found, written[:len(found)], stored.equal) {
			t.Fatalf("found %d entries, of %d acknowledged and %d written", len(found), acknowledged, len(written))
		}
	}
}
