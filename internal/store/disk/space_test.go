package disk

import (
	"syscall"
	"testing"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	free, reserve := freeAndReserve(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4 << 10, Blocks: 1 << 20, Bavail: 1 << 10})
	if free != 4<<20 || reserve != 256<<20 {
		t.Errorf("%d bytes are free, and %d reserved", free, reserve)
	}
}
