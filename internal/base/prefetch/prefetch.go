// Package prefetch has the CPU fetch memory before it is needed.
//
// What a worker holds for a tenant is some dozens of objects that point to each other, and are seldom in the CPU's cache.
// A request would wait for each in turn. With a list of their addresses, it waits about once for all of them.
package prefetch

import (
	"sync/atomic"
	"unsafe"
)

const (
	lineSize = 64
	maxSpans = 31
)

// A List says where some memory was. It keeps nothing alive and reads nothing, so a stale one costs only time.
// The zero value is empty, and safe for concurrent use.
type List struct {
	count atomic.Int64
	spans [maxSpans]atomic.Uintptr // the address of a line, plus a number of lines
}

// Reset empties the list.
func (l *List) Reset() { l.count.Store(0) }

// Add adds what p points to, if it isn't nil and there is room.
func Add[T any](l *List, p *T) { l.add(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// AddSlice is Add for the elements of a slice, of which it takes at most 4 KB.
func AddSlice[T any](l *List, s []T) {
	p := unsafe.SliceData(s)
	l.add(uintptr(unsafe.Pointer(p)), uintptr(len(s))*unsafe.Sizeof(*p))
}

func (l *List) add(at, size uintptr) {
	if n := l.count.Load(); at != 0 && size != 0 && n < maxSpans {
		lines := (at%lineSize + size + lineSize - 1) / lineSize
		l.spans[n].Store(at - at%lineSize + min(lines, lineSize-1))
		l.count.Store(n + 1)
	}
}

// Fetch doesn't wait for the memory.
func (l *List) Fetch() {
	for i := range l.count.Load() {
		span := l.spans[i].Load()
		fetch(span-span%lineSize, span%lineSize)
	}
}
