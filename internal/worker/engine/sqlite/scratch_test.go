package sqlite

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/fsutil"
)

func TestScratchFileIsAFile(t *testing.T) {
	conn := &Conn{limits: Limits{}.WithDefaults(), pool: NewPool(t.TempDir(), 0)}
	noise := make([]byte, 2*scratchMemoryBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	rapid.Check(t, func(t *rapid.T) {
		f, want := &scratchFile{conn: conn}, []byte{}
		if rapid.Bool().Draw(t, "counted") {
			f.total = new(atomic.Int64)
		}
		lengths := rapid.SampledFrom([]int{1, 4096, scratchOwnBytes - 1, scratchMemoryBytes / 3, scratchMemoryBytes + 1})
		for step := range 30 {
			length := lengths.Draw(t, "length")
			off := max(0, len(want)+rapid.IntRange(-2, 1).Draw(t, "side")*lengths.Draw(t, "distance"))
			var err error
			switch rapid.IntRange(0, 4).Draw(t, "step") {
			case 0:
				err, want = f.Truncate(int64(off)), want[:min(off, len(want))]
			case 1:
				got := make([]byte, length)
				n, end := f.ReadAt(got, int64(off))
				if !bytes.Equal(got[:n], want[min(off, len(want)):min(off+length, len(want))]) || errors.Is(end, io.EOF) != (n < length) {
					t.Fatalf("read %d wrong bytes at %d of %d (%v)", n, off, len(want), end)
				}
			default:
				_, err = f.WriteAt(noise[step:][:length], int64(off))
				want = append(want, make([]byte, max(0, off+length-len(want)))...)
				copy(want[off:], noise[step:][:length])
			}
			if size := int64(len(want)); err != nil || f.size() != size || f.total != nil && f.total.Load() != size {
				t.Fatalf("the size is %d, want %d (%v)", f.size(), size, err)
			}
		}
		got := make([]byte, len(want))
		if _, err := f.ReadAt(got, 0); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("the content differs (%v)", err)
		}
		if err := f.Close(); err != nil || f.disk != nil || f.borrowed != nil || f.count(0) != 0 {
			t.Fatalf("closing left something behind (%v)", err)
		}
	})
}

// SQLite empties a temporary table's journal after the tenant's commit, and would give any error as the COMMIT's.
func TestEmptyingAScratchFileSucceedsThoughClosingItFails(t *testing.T) {
	disk, err := fsutil.CreateTemp(t.TempDir(), "scratch-")
	if err != nil || disk.Close() != nil || disk.Close() == nil {
		t.Fatalf("no file that fails to close (%v)", err)
	}
	f := &scratchFile{conn: new(Conn), disk: disk}
	if err := f.Truncate(0); err != nil || f.disk != nil {
		t.Fatal(err)
	}
}
