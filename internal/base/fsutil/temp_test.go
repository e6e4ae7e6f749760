package fsutil

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

// Whatever is done to the file before and after its disk goes wrong, no read gives other bytes than were written.
func TestATempFileIsRightOrFails(t *testing.T) {
	dir, noise := t.TempDir(), make([]byte, 2*tempRead)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	rapid.Check(t, func(t *rapid.T) {
		f, err := CreateTemp(dir+"/missing", "test-")
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		var want []byte
		lengths := rapid.SampledFrom([]int{1, 5, tempBlock - 1, tempBlock, tempBlock + 1, 3 * tempBlock, tempRead + 7})
		read := func(off, length int) error {
			got := make([]byte, length)
			n, err := f.ReadAt(got, int64(off))
			there := want[min(off, len(want)):min(off+length, len(want))]
			failed := errors.Is(err, ErrTempFile)
			if !bytes.HasPrefix(there, got[:n]) || !failed && n != len(there) || errors.Is(err, io.EOF) != (n < length && !failed) {
				t.Fatalf("a read of %d bytes at %d of %d gave %d, and %v", length, off, len(want), n, err)
			}
			return f.Err()
		}
		spoilAt := rapid.IntRange(0, 40).Draw(t, "spoil at")
		for step := range 20 {
			length, off := lengths.Draw(t, "length"), max(0, len(want)+rapid.IntRange(-2, 1).Draw(t, "side")*lengths.Draw(t, "distance"))
			switch kind := rapid.IntRange(0, 4).Draw(t, "kind"); {
			case step == spoilAt && off < len(want) && kind%2 == 0:
				_, err = f.file.WriteAt([]byte{want[off] ^ 8}, int64(off))
			case step == spoilAt:
				err = f.file.Truncate(int64(min(off, len(want))))
			case kind == 0:
				err, want = f.Truncate(int64(off)), append(want, make([]byte, max(0, off-len(want)))...)[:off]
			case kind == 1:
				err = read(off, length)
			default:
				_, err = f.WriteAt(noise[step:][:length], int64(off))
				want = append(want, make([]byte, max(0, off+length-len(want)))...)
				copy(want[off:], noise[step:][:length])
			}
			if err != nil && (step <= spoilAt || !errors.Is(err, ErrTempFile)) {
				t.Fatalf("step %d gave %v", step, err)
			}
		}
		if err := read(0, len(want)); err != nil && spoilAt >= 20 {
			t.Fatal(err)
		}
	})
}
