package disk

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"paddock/internal/base/wire"
	"paddock/internal/storage/storagetest"
)

var must = storagetest.Must

func open(t *testing.T) *Disk {
	d, err := Open(t.TempDir(), "a", slog.Default())
	must(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

func TestOtherUsersCanReadNothingInADirectoryThatExisted(t *testing.T) {
	entries, err := os.ReadDir(open(t).dir)
	must(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is open to others (%v)", entry.Name(), err)
		}
	}
}

func TestAReadIsRightOrSaysThatTheFileIsDamaged(t *testing.T) {
	d, key := open(t), FileKey("t", "1-a")
	rapid.Check(t, func(t *rapid.T) {
		defer d.ForgetFile(key)
		data := storagetest.Bytes(rapid.IntRange(0, 5*blockSize).Draw(t, "size"))
		from := rapid.IntRange(0, len(data)).Draw(t, "from")
		to := rapid.IntRange(from, len(data)).Draw(t, "to")
		err, spoiled := d.PutFile(key, data), false
		if len(data) > 0 {
			at := rapid.IntRange(0, len(data)-1).Draw(t, "flip")
			info, _ := d.Stat(key)
			pack, _ := os.OpenFile(d.packs.path(info.pack), os.O_WRONLY, 0)
			_, flipErr := pack.WriteAt([]byte{^data[at]}, info.offset+int64(at))
			err = errors.Join(err, flipErr, pack.Close())
			spoiled = from < to && from/blockSize <= at/blockSize && at/blockSize <= (to-1)/blockSize
		}
		got, readErr := d.ReadFile(key, int64(from), int64(to-from))
		if err != nil || errors.Is(readErr, ErrDamaged) != spoiled || !spoiled && !bytes.Equal(got, data[from:to]) {
			t.Fatalf("spoiled: %v; errors: %v, %v", spoiled, err, readErr)
		}
	})
}

func TestReclaimFreesOnlyWhatNoFileUses(t *testing.T) {
	d, data := open(t), storagetest.Bytes(2*packSlack+1)
	var strays []extent
	stray := func() { must(t, d.writePacked(data, Manner{}, func(e extent) { strays = append(strays, e) })) }
	keys := []string{FileKey("t", "1-a"), FileKey("t", "1-b")}
	for _, key := range keys {
		stray()
		must(t, d.PutFile(key, data))
	}
	stray()
	d.packs.last = extent{}
	stray()
	d.packs.last = extent{}
	late := FileKey("t", "1-late")
	must(t, d.writePacked(data, Manner{}, func(e extent) { // a file that is not listed yet, in a pack that is full
		d.packs.last = extent{}
		must(t, d.Reclaim())
		must(t, d.db.Set(Files.key(late), FileInfo{0, e.size, e.pack, e.offset, checksums(data)}.encode(), nil))
	}))

	for _, key := range append(keys, late) {
		_, err := d.ReadFile(key, 0, Whole)
		must(t, err)
	}
	for _, e := range strays[:3] {
		if left, _ := d.packs.read(e, nil); len(bytes.Trim(left, "\x00")) > 0 {
			t.Errorf("%+v is still there", e)
		}
	}
	if _, err := d.packs.read(strays[3], nil); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the pack with no file: %v", err)
	}
}

func TestADeletedFileLeavesAHoleAndItsNeighboursWhole(t *testing.T) {
	d, data := open(t), storagetest.Bytes(blockSize+1)
	var extents []extent
	key := func(i int) string { return FileKey("t", fmt.Sprint("1-", i)) }
	for i := range 20 {
		must(t, d.Put(key(i), data, Manner{Uncached: true}))
		info, err := d.Stat(key(i))
		must(t, err)
		extents = append(extents, info.extent())
	}
	for i := 0; i < len(extents); i += 2 {
		d.DeleteFile(key(i), 0)
	}
	must(t, d.makeHoles(t.Context()))
	for i, e := range extents {
		want := data
		if i%2 == 0 {
			want = make([]byte, len(data))
		}
		if got, err := d.packs.read(e, nil); err != nil || !bytes.Equal(got, want) {
			t.Errorf("file %d has the wrong bytes in its place: %v", i, err)
		}
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	d, err := Open(dir, "a", slog.Default())
	must(t, err)
	must(t, errors.Join(d.db.Set(identity.key(""), []byte{directoryFormat + 1}, pebble.Sync), d.Close()))
	if _, err := Open(dir, "a", slog.Default()); !errors.Is(err, wire.ErrVersion) {
		t.Fatal(err)
	}
}

func TestACheckReadsTheDiskAndNotTheKernelsCache(t *testing.T) {
	runtime.LockOSThread() // whose reads are counted
	defer runtime.UnlockOSThread()
	blocksRead := func(read func() error) int64 {
		var before, after unix.Rusage
		must(t, errors.Join(unix.Getrusage(unix.RUSAGE_THREAD, &before), read(), unix.Getrusage(unix.RUSAGE_THREAD, &after)))
		return after.Inblock - before.Inblock
	}
	d, cold, cached, data := open(t), FileKey("t", "1-a"), FileKey("t", "1-b"), storagetest.Bytes(4<<20)
	must(t, d.Put(cold, data, Manner{Uncached: true}))
	whole := blocksRead(func() error { _, err := d.ReadFile(cold, 0, Whole); return err }) // none, if the disk is in memory
	must(t, d.PutFile(cached, data))
	if got := blocksRead(func() error { return d.CheckFile(cached) }); got < whole/2 {
		t.Errorf("the check read %d blocks from the disk, of about %d", got, whole)
	}
}
