package disk

import (
	"cmp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"paddock/internal/base/fault"
)

const (
	minReserve   = 128 << 20
	maxReserve   = 1 << 30
	inodeReserve = 1024
	spaceEvery   = 50 * time.Millisecond
)

// space keeps the end of the disk free, since Pebble can't go on once a write has failed. Files
// stop first, so that leases can still change hands, and files be deleted, on a disk that is full.
type space struct {
	dir string

	mu                 sync.Mutex
	checkedAt          time.Time
	forFiles, forHeads bool
	free               atomic.Int64 // for files, as last seen
}

func (s *space) room() (forFiles, forHeads bool) {
	if fault.Disk(fault.Write) != nil {
		return false, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.checkedAt) >= spaceEvery {
		var fs syscall.Statfs_t
		err := syscall.Statfs(s.dir, &fs)
		free, reserve := freeAndReserve(&fs)
		s.checkedAt = time.Now()
		s.free.Store(int64(free - min(free, reserve)))
		s.forHeads = err == nil && free > reserve/4
		s.forFiles = s.forHeads && free > reserve && (fs.Files == 0 || fs.Ffree > inodeReserve)
	}
	return s.forFiles, s.forHeads
}

func freeAndReserve(fs *syscall.Statfs_t) (free, reserve uint64) {
	block := uint64(cmp.Or(fs.Frsize, fs.Bsize)) // Bsize is only the best size for a write, and may be far larger
	return fs.Bavail * block, min(max(fs.Blocks*block/16, minReserve), maxReserve)
}

// Usage returns about how many bytes the files take, once [Disk.Reclaim] has run, and how many more the disk has room for.
func (d *Disk) Usage() (used, free int64) {
	if room, _ := d.Room(); room {
		free = d.space.free.Load()
	}
	return max(d.storedBase.Load()+d.stored.Load(), 0), free
}

// Room says whether the disk takes more files, and whether it takes more heads.
func (d *Disk) Room() (forFiles, forHeads bool) { return d.space.room() }
