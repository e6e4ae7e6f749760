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

func TestAReadOfManyChunksLeavesAVerySlowDiskAfterTwo(t *testing.T) {
	for name, want := range map[string]struct {
		chunks, waited int
		delay          time.Duration
		served         bool
	}{
		"a very slow disk": {8, 2, 1500 * time.Millisecond, false},
		"one pause":        {1, 1, 1500 * time.Millisecond, true},
		"a busy disk":      {8, 8, 30 * time.Millisecond, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, err := openDiskCache(filepath.Join(t.TempDir(), "cache"), 64<<20, false)
			if err != nil {
				t.Fatal(err)
			}
			defer c.close()
			data := make([]byte, want.chunks*chunkSize)
			c.write(fileKey{}, 0, data)
			fault.Set(fault.Plan{ReadDelay: want.delay})
			defer fault.Set(fault.Plan{})
			began := time.Now()
			served := c.read(fileKey{}, extent{0, uint32(len(data))}, data)
			if waited := int(time.Since(began) / want.delay); served != want.served || waited != want.waited || c.bypass.on.Load() == served {
				t.Errorf("%s: served: %t, after %d chunks. The detour is on: %t", name, served, waited, c.bypass.on.Load())
			}
			fault.Set(fault.Plan{})
			time.Sleep(bypassFor + time.Millisecond)
			if !c.read(fileKey{}, extent{0, uint32(len(data))}, data) {
				t.Errorf("%s: the cache doesn't serve again", name)
			}
		})
	}
}
