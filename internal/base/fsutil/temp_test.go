package fsutil

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/crypt"
)

// Whatever is done to the file before and after its disk goes wrong, no read gives other bytes than were written.
func TestATempFileIsRightOrFails(t *testing.T) {
	t.Run("as the process has them", checkTempFiles)
	t.Cleanup(crypt.EncryptScratch())
	t.Run("encrypted", checkTempFiles)
}

func checkTempFiles(t *testing.T) {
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

// The same text is written in every way, and over itself. The disk never has it, nor the same bytes twice at one offset.
func TestATempFileIsEncrypted(t *testing.T) {
	t.Cleanup(crypt.EncryptScratch())
	f, err := CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	text, seen := bytes.Repeat([]byte("DE89370400440532"), 1000), map[string]bool{}
	for _, w := range []struct{ cut, at, length int64 }{
		{-1, 0, 16000}, {-1, 0, 16000}, {-1, 160, 160}, {-1, 4096, 8192}, {-1, 16000, 160}, {16000, 16000, 160}, {40000, 40000, 160}, {0, 160, 160},
	} {
		if w.cut >= 0 {
			_ = f.Truncate(w.cut)
		}
		if _, err := f.WriteAt(text[:w.length], w.at); err != nil {
			t.Fatal(err)
		}
		disk, _ := io.ReadAll(io.NewSectionReader(f.file, 0, 1<<20))
		written := string(disk[w.at:][:32])
		if bytes.Contains(disk, text[:16]) || seen[written] {
			t.Fatalf("after %+v the disk has %q", w, written)
		}
		seen[written] = true
	}
}

func BenchmarkTempFile(b *testing.B) {
	for _, size := range []int{4 << 10, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			f, err := CreateTemp(b.TempDir(), "")
			if err != nil {
				b.Fatal(err)
			}
			defer f.Close()
			data := make([]byte, size)
			b.SetBytes(int64(size))
			for at := int64(0); b.Loop(); at = (at + int64(size)) % (16 << 20) {
				_, _ = f.WriteAt(data, at)
				if _, err := f.ReadAt(data, at); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
