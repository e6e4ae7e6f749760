package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/base/olddisk"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

func TestAnIndexThatHasLostEarlierWritesHasNoStamp(t *testing.T) {
	t.Parallel()
	must, log, sound := storagetest.Must, slog.New(slog.DiscardHandler), t.TempDir()
	d, err := Open(sound, "a", log)
	must(t, err)
	must(t, d.Witness(t.Context(), olddisk.Stamp{At: olddisk.Position{Incarnation: 1, Start: 7}}, nil))
	torn := t.TempDir()
	must(t, os.CopyFS(torn, os.DirFS(sound)))
	d.PutState("flushed", storage.State{}, storage.State{Promised: 1})
	must(t, d.db.Flush())
	d.PutState("logged", storage.State{}, storage.State{Promised: 1})
	last := d.Stamp().At
	must(t, errors.Join(d.Sync(), d.Close()))

	// A manifest that has lost its last entry leaves the earlier tables, and the latest log.
	unfinished, _ := filepath.Glob(filepath.Join(torn, indexDir, "*.log"))
	must(t, os.Remove(unfinished[len(unfinished)-1]))
	logs, _ := filepath.Glob(filepath.Join(sound, indexDir, "*.log"))
	latest, err := os.ReadFile(logs[len(logs)-1])
	must(t, errors.Join(err, os.WriteFile(filepath.Join(torn, indexDir, filepath.Base(logs[len(logs)-1])), latest, 0o600)))
	for dir, whole := range map[string]bool{sound: true, torn: false} {
		d, err := Open(dir, "a", log)
		must(t, err)
		has, proved := d.State("flushed").Promised == 1, d.Stamp().At.Reaches(last)
		if d.State("logged").Promised != 1 || has != whole || proved != whole {
			t.Errorf("an index that is whole: %v, has the earlier write: %v, and is proved: %v", whole, has, proved)
		}
		must(t, d.Close())
	}
}

func TestLogsBringBackNoStampWithoutTheTablesBeforeIt(t *testing.T) {
	t.Parallel()
	must, log, dir := storagetest.Must, slog.New(slog.DiscardHandler), t.TempDir()
	open := func() *Disk {
		d, err := Open(dir, "a", log)
		must(t, err)
		return d
	}
	d := open()
	d.PutState("early", storage.State{}, storage.State{Promised: 1})
	must(t, errors.Join(d.Sync(), d.Close()))
	d = open()
	must(t, d.Witness(t.Context(), olddisk.Stamp{At: olddisk.Position{Incarnation: 1, Start: 7}}, nil))
	ticket, err := d.Unwitness()
	must(t, errors.Join(err, d.Close()))

	markers, _ := filepath.Glob(filepath.Join(dir, indexDir, "marker.manifest.*"))
	must(t, os.Remove(markers[0]))
	d = open()
	defer d.Close()
	if has, proved := d.State("early").Promised == 1, d.Stamp().At.Reaches(ticket); has || proved {
		t.Errorf("an index with no manifest has the early write: %v, and is proved: %v", has, proved)
	}
}

func BenchmarkPutState(b *testing.B) {
	for _, stamped := range []bool{false, true} {
		b.Run(fmt.Sprint("stamped=", stamped), func(b *testing.B) {
			d, err := Open(b.TempDir(), "a", slog.New(slog.DiscardHandler))
			storagetest.Must(b, err)
			defer d.Close()
			if stamped {
				storagetest.Must(b, d.Witness(b.Context(), olddisk.Stamp{At: olddisk.Position{Start: 1}}, nil))
			}
			for i := uint32(0); b.Loop(); i++ {
				d.PutState(fmt.Sprint("tenant-", i*2654435761%1e6), storage.State{}, storage.State{Promised: 1, Head: storagetest.Head(1, 1)})
			}
		})
	}
}
