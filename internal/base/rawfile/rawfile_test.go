package rawfile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestItActsAsTheFileDoesWhetherCachedOrNot(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	var want []byte
	rapid.Check(t, func(t *rapid.T) {
		place := rapid.IntRange(0, 20_000)
		at, data := place.Draw(t, "write at"), bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, 1+place.Draw(t, "write"))
		if err := WriteOut(f, data, int64(at)); err != nil {
			t.Fatal(err)
		}
		want = append(want, make([]byte, max(at+len(data)-len(want), 0))...)
		copy(want[at:], data)
		if rapid.Bool().Draw(t, "evict") {
			if err := errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), int64(at), 0, unix.FADV_DONTNEED)); err != nil {
				t.Fatal(err)
			}
		}
		at, got := place.Draw(t, "read at"), make([]byte, 1+2*place.Draw(t, "read"))
		n, err := ReadAt(f, got, int64(at))
		if !bytes.Equal(got[:n], want[min(at, len(want)):min(at+len(got), len(want))]) || (err == nil) != (n == len(got)) {
			t.Fatalf("read %d of %d bytes, %v", n, len(got), err)
		}
	})
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	if err := WriteOut(f, []byte{1}, 0); !errors.Is(err, os.ErrClosed) {
		t.Errorf("writing a closed file gave %v", err)
	}
}
