package wal

import (
	"bytes"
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
		if _, err := crashed.replay(0, make([]byte, used), func(offset uint64, entry []byte) error {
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
