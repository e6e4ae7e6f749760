//go:build faults

package disk

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/base/fault"
	"paddock/internal/storage"
)

// The database appends to its log and to its manifest. Either may end in bytes whose fsync failed, which a start can still read.
// Pebble writes both anew when it opens, and the store relies on that.
func TestWhatAStartFindsAfterAFailedFsyncSurvivesAPowerCut(t *testing.T) {
	for pattern, finish := range map[string]func(*Disk) error{
		"*.log":      (*Disk).Sync,
		"MANIFEST-*": func(d *Disk) error { return d.db.Flush() },
	} {
		t.Run(pattern, func(t *testing.T) {
			dir := t.TempDir()
			run := func(work func(*Disk)) {
				t.Helper()
				d, err := Open(dir, "owner", slog.New(slog.DiscardHandler))
				must(t, err)
				work(d)
				must(t, d.Close())
			}
			var path string
			var before os.FileInfo
			run(func(d *Disk) {
				paths, err := filepath.Glob(filepath.Join(dir, indexDir, pattern))
				must(t, err)
				path = paths[len(paths)-1]
				before, err = os.Stat(path)
				must(t, err)
				d.PutState("a", storage.State{}, storage.State{Promised: 7})
				must(t, finish(d))
			})
			f, err := os.OpenFile(path, os.O_RDWR, 0)
			must(t, err)
			after, err := f.Stat()
			must(t, err)
			if after.Size() <= before.Size() {
				t.Fatalf("%s didn't grow", path)
			}
			fault.Wrote(f, before.Size(), after.Size()-before.Size(), false)
			must(t, f.Close())

			for _, when := range []string{"the restart", "the power cut"} {
				run(func(d *Disk) {
					if got := d.State("a").Promised; got != 7 {
						t.Errorf("after %s the store has promised %d, want 7", when, got)
					}
				})
				must(t, fault.PowerCut(dir))
			}
		})
	}
}
