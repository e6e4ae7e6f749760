package fsutil

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestARangeIsErasedOrTheCallerHearsWhyNot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	want := append([]byte("xxx"), make([]byte, 9997)...)
	for name, c := range map[string]struct {
		erase func(*os.File, int64, int64) error
		flag  int
	}{"a hole": {Punch, os.O_RDWR}, "zeros": {zero, os.O_RDWR}, "neither": {Punch, os.O_RDONLY}} {
		if err := os.WriteFile(path, bytes.Repeat([]byte("x"), len(want)), 0o600); err != nil {
			t.Fatal(err)
		}
		f, err := os.OpenFile(path, c.flag, 0)
		if err != nil {
			t.Fatal(err)
		}
		err = c.erase(f, 3, 1<<20)
		f.Close()
		got, _ := os.ReadFile(path)
		if erased := bytes.Equal(got, want); erased != (c.flag == os.O_RDWR) || erased != (err == nil) {
			t.Errorf("%s: erased is %v, and the error %v", name, erased, err)
		}
	}
}
