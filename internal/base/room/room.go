// Package room shares what is really free on a worker's disk. The log comes first, then temporary files and
// unsaved pages, and the disk cache has what is left. journal/full-disks.md has the reasons.
package room

import (
	"cmp"
	"errors"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"paddock/internal/base/fault"
)

const (
	// Step is the unit in which room is claimed.
	Step = 1 << 20
	// leastFree is never claimed. It holds four segments of the log.
	leastFree = 64 << 20
	// FullBelow is the free room under which a disk is full. It stays so until it has [leastFree] more.
	FullBelow = 2 * leastFree
	// mostSpared is the most that the cache leaves for the log to grow into, between two looks at the disk.
	mostSpared = 512 << 20
)

var (
	// ErrTooLarge means that the disk is well, but can't spare so much.
	ErrTooLarge = errors.New("this worker's disk can't spare so much room")
	// ErrFull means that other files have left the disk with too little room to work in.
	ErrFull = errors.New("this worker's disk is full")
	// ErrHung means that the disk doesn't answer.
	ErrHung = errors.New("this worker's disk doesn't answer")
)

// A Disk is the file system that a worker's directory is on. A nil one has room for everything.
type Disk struct {
	Free     func() int64
	LogBytes int64 // the most that the log may take

	claimed   atomic.Int64
	cacheRoom atomic.Int64 // 0 until the disk has been measured
	full      atomic.Bool
	cache     atomic.Pointer[Cache]
	calls     calls
}

// A Cache is the disk cache.
type Cache struct {
	Bytes  func() int64
	Shrink func(bytes int64) // gives so many back to the disk, or all that it has
}

var local atomic.Pointer[Disk]

// Local returns this process's disk, which is nil unless it is a worker.
func Local() *Disk { return local.Load() }

// SetLocal makes d this process's disk.
func SetLocal(d *Disk) { local.Store(d) }

// FreeIn measures the file system of dir. One that can't be measured has no room.
func FreeIn(dir string) int64 {
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) != nil {
		return 0
	}
	return fault.FreeDisk(int64(fs.Bavail) * cmp.Or(fs.Frsize, fs.Bsize))
}

// SetCache names the disk's cache.
func (d *Disk) SetCache(c Cache) {
	if d != nil {
		d.cache.Store(&c)
	}
}

// makeFree shrinks the cache until so much is free, and returns what is.
func (d *Disk) makeFree(bytes int64) int64 {
	free := d.Free()
	if c := d.cache.Load(); free < bytes && c != nil && !d.Hung() {
		_ = d.Await(func() error { c.Shrink(bytes - free); return nil }) // if the disk hangs, the room just isn't there
		return d.Free()
	}
	return free
}

// measure returns what is free, what is cached, and how much the cache must leave free. On a tight disk
// it keeps half of what is beyond [FullBelow], since without it each page costs a call to storage.
func (d *Disk) measure() (free, cached, leaves int64) {
	if c := d.cache.Load(); c != nil {
		cached = c.Bytes()
	}
	free = d.Free()
	leaves = FullBelow + min(max(free+cached-FullBelow, 0)/2, leastFree+min(d.LogBytes, mostSpared))
	leaves = max(leaves, d.claimsLeave(0))
	d.cacheRoom.Store(max(free+cached-leaves, 1))
	return free, cached, leaves
}

// CacheRoom returns how much of its limit the cache could hold when the disk was last measured.
func (d *Disk) CacheRoom(limit int64) int64 {
	if d == nil {
		return limit
	}
	return min(limit, cmp.Or(d.cacheRoom.Load(), limit))
}

// claimsLeave is what stays free for the log, once so much more is claimed.
func (d *Disk) claimsLeave(more int64) int64 {
	return leastFree + min(d.LogBytes, d.claimed.Load()+more)
}

// CacheMayGrow says whether the disk has room to spare.
func (d *Disk) CacheMayGrow() bool {
	if d == nil {
		return true
	}
	free, _, leaves := d.measure()
	return free > leaves+Step
}

// Review takes from the cache what others have come to need, and says whether the disk is full.
// What is claimed or cached counts as free, since it soon can be.
func (d *Disk) Review() (full bool) {
	needed := int64(FullBelow)
	if d.full.Load() {
		needed += leastFree
	}
	free, cached, leaves := d.measure()
	d.makeFree(leaves)
	full = free+cached+d.claimed.Load() < needed
	d.full.Store(full)
	return full
}

// Fits says whether so many more bytes may be claimed. All claims together leave the log as much as they take, up to its limit.
func (d *Disk) Fits(bytes int64) error {
	switch {
	case d == nil:
		return nil
	case d.Hung():
		return ErrHung
	}
	needed := bytes + d.claimsLeave(bytes)
	switch {
	case d.makeFree(needed) >= needed:
		return nil
	case d.Review():
		return ErrFull
	}
	return ErrTooLarge
}

// A Claim is one file's room on the local disk. Its zero value is empty, and one goroutine uses it at a time.
type Claim struct {
	disk  *Disk
	bytes int64
}

// Resize comes before a file grows, and after it has shrunk. It asks the disk only once for each [Step].
func (c *Claim) Resize(size int64) error {
	if c.bytes == 0 {
		c.disk = Local()
	}
	change := (size+Step-1)/Step*Step - c.bytes
	if c.disk == nil || change == 0 {
		return nil
	}
	if change > 0 {
		if err := c.disk.Fits(change); err != nil {
			return err
		}
	}
	c.bytes += change
	c.disk.claimed.Add(change)
	return nil
}

// Release empties the claim.
func (c *Claim) Release() { _ = c.Resize(0) } // only growth can fail
