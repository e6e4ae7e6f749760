// Package prefault has the kernel back memory before it is needed. On a virtual machine, the first touch of a
// huge page can stop a thread for 10 ms, with whatever locks it holds.
package prefault

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// piece is how much one call touches, since it keeps others from changing the address space meanwhile.
const piece = 2 << 20

// A Region is a range of addresses that stays mapped. It keeps nothing alive.
type Region struct{ start, size uintptr }

// Of returns the region of a slice that starts at a page.
func Of(b []byte) Region {
	return Region{uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))}
}

// First returns up to so many bytes from the region's start.
func (r Region) First(bytes int64) Region { return Region{r.start, min(r.size, uintptr(bytes))} }

// A Cursor goes round and round a region, which may change meanwhile.
type Cursor struct {
	Step int // bytes for each call of Touch
	at   uintptr
}

// Touch backs the next part of the region. It changes no byte, and is quick for what is backed already.
// It rests after each piece that was slow.
func (c *Cursor) Touch(r Region) {
	end := r.start + r.size
	if c.at < r.start || c.at >= end {
		c.at = r.start
	}
	for until := min(c.at+uintptr(c.Step), end); c.at < until; c.at += piece {
		began := time.Now()
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, c.at, min(piece, end-c.at), unix.MADV_POPULATE_WRITE) // if it fails, first touches are only slower
		if took := time.Since(began); took > time.Millisecond {
			time.Sleep(took)
		}
	}
}
