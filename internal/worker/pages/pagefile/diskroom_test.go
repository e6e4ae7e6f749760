package pagefile

import (
	"path/filepath"
	"syscall"
	"testing"

	"paddock/internal/base/room"
)

func TestTheDiskCacheTakesOnlySpareRoomAndGivesItBack(t *testing.T) {
	c, err := openDiskCache(filepath.Join(t.TempDir(), "cache"), 64<<20, false)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	free, files := int64(1<<40), uint64(0)
	disk := &room.Disk{Free: func() int64 { return free }}
	disk.SetCache(room.Cache{Bytes: c.bytes, Shrink: c.shrink})
	room.SetLocal(disk)
	defer room.SetLocal(nil)
	add := func() fileKey {
		files++
		key := fileKey{file: FileID{Lease: 1, Seq: files}}
		c.write(key, 0, make([]byte, 2<<20))
		return key
	}
	wantMiB := func(want int64) {
		t.Helper()
		var stat syscall.Stat_t
		if err := syscall.Fstat(int(c.file.Fd()), &stat); err != nil || stat.Blocks*512>>20 > want || c.bytes()>>20 != want {
			t.Fatalf("the cache has %d MiB in %d on the disk, want %d (%v)", c.bytes()>>20, stat.Blocks*512>>20, want, err)
		}
	}
	add()
	add()
	wantMiB(4)
	free = room.FullBelow
	if !c.hasSome(add()) {
		t.Error("with no room to grow, the cache no longer replaces what it has")
	}
	wantMiB(4)
	if got := c.share(); got > c.bytes()/2 {
		t.Errorf("%d bytes may be fetched ahead into a cache that can hold %d", got, c.bytes())
	}
	c.shrink(1 << 20)
	wantMiB(3)
	free = room.FullBelow / 2
	disk.Review()
	add()
	wantMiB(0)
}
