package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/wire"
)

// Any other error would keep the store from starting until an operator came.
func TestAFlippedBitInTheIndexIsHarmlessOrCalledDamage(t *testing.T) {
	log, sound := slog.New(slog.DiscardHandler), t.TempDir()
	for run := range 3 { // each start turns the log into a table
		d, err := Open(sound, "a", log)
		if err != nil {
			t.Fatal(err)
		}
		d.write(func(b *pebble.Batch) { _ = b.Set(Due.key(fmt.Sprint(run)), []byte("content"), nil) })
		if err := errors.Join(d.Sync(), d.Close()); err != nil {
			t.Fatal(err)
		}
	}
	files, _ := filepath.Glob(filepath.Join(sound, indexDir, "*"))
	random := rand.New(rand.NewPCG(1, 0))
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for range min(len(content), 10) {
			dir, at, bit := t.TempDir(), random.IntN(len(content)), byte(1)<<random.IntN(8)
			content[at] ^= bit
			if err := errors.Join(os.CopyFS(dir, os.DirFS(sound)), os.WriteFile(filepath.Join(dir, indexDir, filepath.Base(file)), content, 0o600)); err != nil {
				t.Fatal(err)
			}
			content[at] ^= bit
			if d, err := Open(dir, "a", log); err == nil {
				_ = d.Close() // it may have met the damage since
			} else if !errors.Is(err, ErrIndexDamaged) {
				t.Errorf("%s, byte %d: %v", filepath.Base(file), at, err)
			}
		}
	}
}

// A store sets a damaged index aside, so going back a release would cost it its heads.
func TestALaterReleasesIndexIsNotCalledDamage(t *testing.T) {
	upgrades := map[string]func(*Disk) error{
		"Pebble's format": func(d *Disk) error {
			return os.WriteFile(filepath.Join(d.dir, indexDir, "marker.format-version.999999.999"), nil, 0o600)
		},
		"the directory's format": func(d *Disk) error {
			return d.db.Set(identity.key(""), wire.Bytes([]byte{directoryFormat + 1}, "a"), pebble.Sync)
		},
	}
	for name, upgrade := range upgrades {
		log, dir := slog.New(slog.DiscardHandler), t.TempDir()
		d, err := Open(dir, "a", log)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(upgrade(d), d.Close()); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(dir, "a", log); err == nil || errors.Is(err, ErrIndexDamaged) {
			t.Errorf("%s is a later one: got %v, want a refusal", name, err)
		}
	}
}
