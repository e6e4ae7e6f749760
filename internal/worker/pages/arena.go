package pages

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// A frame is the number of one page's room in the arena, or in a [workspace]. 0 is none.
type frame uint32

// An arena is the memory for pages. It is mapped outside the Go heap, so the garbage collector
// neither scans it nor sizes its cycles by it.
//
// Eviction keeps the frames in use near limit. The arena is larger, for times when unsaved pages
// can't be spilled.
type arena struct {
	memory []byte
	tags   []frameTag
	limit  int64        // frames
	lent   atomic.Int64 // of those, to other uses of the worker's memory
	// recent has a bit for each frame that was used since the last ageing. Unlike the tags, it stays in the CPU's cache.
	recent []atomic.Uint64
	// crowded is set once the arena has been full. Until then reads needn't mark their frames,
	// which would cost each a miss in the CPU's cache.
	crowded atomic.Bool

	_     cpu.CacheLinePad // reads use only what is above
	inUse atomic.Int64
	mu    sync.Mutex // also held while memory is unmapped
	slots slotList
	small uint32 // below this frame the kernel makes no further huge page, which would take back what was trimmed
}

// A frameTag tells the eviction clock whose page a frame holds, and whether it is wanted.
type frameTag struct {
	owner atomic.Uint64 // the DB's id and the page's number; 0 if free
	used  atomic.Bool
}

func newArena(bytes int64) (*arena, error) {
	limit := max(bytes/PageSize, 1)
	frames := 2*limit + 1024
	memory, err := unix.Mmap(-1, 0, int(frames*PageSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for the page cache: %w", frames*PageSize, err)
	}
	return &arena{
		memory: memory, tags: make([]frameTag, frames), recent: make([]atomic.Uint64, frames/64+1),
		limit: limit, slots: slotList{limit: uint32(frames), last: stagedPages},
	}, nil
}

func (a *arena) close() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	memory := a.memory
	a.memory = nil
	return unix.Munmap(memory)
}

// page may be used only under the lock of the DB that owns the frame.
func (a *arena) page(f frame) *page { return (*page)(a.memory[int(f)*PageSize:]) }

func (a *arena) noteRecent(f frame) {
	if word, bit := &a.recent[f/64], uint64(1)<<(f%64); word.Load()&bit == 0 {
		word.Or(bit)
	}
}

func (a *arena) touch(f frame) {
	a.noteRecent(f)
	if used := &a.tags[f].used; a.crowded.Load() && !used.Load() {
		used.Store(true)
	}
}

// room is how many frames may be in use just now.
func (a *arena) room() int64 { return a.limit - a.lent.Load() }

func (a *arena) full() bool { return a.inUse.Load() >= a.room() }

// strained says whether eviction has fallen far behind.
func (a *arena) strained() bool { return a.inUse.Load() > a.limit/2*3 }

// take returns 0 if there is no room at all.
func (a *arena) take(db, number uint32) frame {
	a.mu.Lock()
	f := frame(a.slots.take())
	a.mu.Unlock()
	if f != 0 {
		a.inUse.Add(1)
		a.noteRecent(f)
		a.tags[f].owner.Store(uint64(db)<<32 | uint64(number))
	}
	return f
}

func (a *arena) free(f frame) {
	a.tags[f].owner.Store(0)
	a.inUse.Add(-1)
	a.mu.Lock()
	a.slots.put(uint32(f))
	a.mu.Unlock()
}

// reach returns the number after the highest frame ever used.
func (a *arena) reach() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return uint64(a.slots.last) + 1
}

// trim gives some free memory back to the system, if there is much or it has been lent.
func (a *arena) trim() (trimmed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	ready := int(min(max(a.room()-a.inUse.Load(), 0), readySlots))
	return a.memory != nil && a.slots.trim(ready, func(first, n uint32) {
		if first+n > a.small {
			a.small = a.slots.last + 1
			_ = unix.Madvise(a.memory[:int(a.small)*PageSize], unix.MADV_NOHUGEPAGE) // it fails only where there are none
		}
		discard(a.memory, int(first)*PageSize, int(first+n)*PageSize)
	})
}

// discard gives back the kernel's pages that lie wholly within a part of a mapping. On arm64 one of those may hold
// 4 or 16 frames, and the kernel empties all of the last page that it is given a byte of.
func discard(mapping []byte, from, to int) {
	size := os.Getpagesize()
	if from, to = (from+size-1)/size*size, to/size*size; from < to {
		_ = unix.Madvise(mapping[from:to], unix.MADV_DONTNEED) // the memory just stays if this fails
	}
}

// A slotList hands out the numbers from 1 to below its limit, the most recently freed first.
type slotList struct {
	limit, last uint32
	free        []uint32
	trimmed     int // this many at the front of free were given back, or weren't worth it
	erased      int // this many at the front of free hold only zeros
}

const (
	// readySlots is how many free slots stay ready for use.
	readySlots = 8192
	// trimBatch is how many slots one trim gives up, which bounds how long it holds a lock.
	trimBatch = 256
)

func (l *slotList) take() uint32 {
	if n := len(l.free) - 1; n >= 0 {
		slot := l.free[n]
		l.free, l.trimmed, l.erased = l.free[:n], min(l.trimmed, n), min(l.erased, n)
		return slot
	}
	if l.last+1 >= l.limit {
		return 0
	}
	l.last++
	return l.last
}

func (l *slotList) put(slot uint32) { l.free = append(l.free, slot) }

// trim passes a batch of long-free slots to release, in runs, if that leaves so many ready.
func (l *slotList) trim(ready int, release func(first, n uint32)) (trimmed bool) {
	if len(l.free)-l.trimmed < ready+trimBatch {
		return false
	}
	if l.erased < l.trimmed+trimBatch {
		l.erased = min(l.erased, l.trimmed) // since the order changes
	}
	slices.Sort(l.free[l.trimmed:][:trimBatch])
	for batch := l.free[l.trimmed:][:trimBatch]; len(batch) > 0; {
		n := 1
		for n < len(batch) && batch[n] == batch[0]+uint32(n) {
			n++
		}
		release(batch[0], uint32(n))
		batch = batch[n:]
	}
	l.trimmed += trimBatch
	return true
}
