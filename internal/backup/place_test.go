package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// A prune counts on that: a snapshot must be gone for good before its files are deleted.
func TestADeletionInADirectoryIsOnDiskWhenItReturns(t *testing.T) {
	place, err := OpenPlace(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	onDisk := []string{"snapshots/a", "snapshots/b"}
	for _, key := range onDisk {
		if err := place.Put(t.Context(), key, nil); err != nil {
			t.Fatal(err)
		}
	}
	place.(*directory).syncDir = func(path string) error {
		entries, err := os.ReadDir(path)
		onDisk = nil
		for _, e := range entries {
			onDisk = append(onDisk, filepath.Base(path)+"/"+e.Name())
		}
		return err
	}
	for _, key := range []string{"snapshots/a", "snapshots/a", "files/none"} {
		if err := place.Delete(t.Context(), key); err != nil || !slices.Equal(onDisk, []string{"snapshots/b"}) {
			t.Errorf("deleting %s gave %v, and a power cut would leave %v", key, err, onDisk)
		}
	}
}
