//go:build faults

package pagefile

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/room"
)

func TestAWriteToTheDiskCacheThatAloneHangsIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := openDiskCache(filepath.Join(t.TempDir(), "cache"), 64<<20, false)
		if err != nil {
			t.Fatal(err)
		}
		defer c.close()
		disk := &room.Disk{Free: func() int64 { return 1 << 40 }}
		room.SetLocal(disk)
		defer room.SetLocal(nil)
		fault.Set(fault.Plan{WriteDelay: time.Hour})
		defer fault.Set(fault.Plan{})
		go c.write(fileKey{}, 0, make([]byte, chunkSize))
		synctest.Wait()
		for range 10 {
			disk.Look(time.Second)
		}
		if !disk.Hung() {
			t.Error("the hang wasn't noticed")
		}
		time.Sleep(2 * time.Hour)
		if disk.Look(time.Second) {
			t.Error("the disk counts as hung after the write has returned")
		}
	})
}
