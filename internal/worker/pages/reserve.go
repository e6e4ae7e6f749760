package pages

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"paddock/internal/base/prefault"
)

const framesPerHugePage = 2 << 20 / PageSize

// NextMemory returns where the next so many bytes of pages will go, as far as they fit within the limit.
// It asks for huge pages there, since with small ones every page that is read misses the TLB. The caller should touch them soon.
func (c *Cache) NextMemory(bytes int64) prefault.Region {
	a := c.frames
	from := int64(a.reach())
	to := min(from+bytes/PageSize, a.room())
	to -= (int64(uintptr(unsafe.Pointer(unsafe.SliceData(a.memory))))/PageSize + to) % framesPerHugePage // or its last part would get small pages
	if to <= from {
		return prefault.Region{}
	}
	next := a.memory[from*PageSize : to*PageSize]
	_ = unix.Madvise(next, unix.MADV_HUGEPAGE) // without them, it is only slower
	return prefault.Of(next)
}

// Reach returns the most memory that pages have ever taken.
func (c *Cache) Reach() int64 { return int64(c.frames.reach()) * PageSize }
