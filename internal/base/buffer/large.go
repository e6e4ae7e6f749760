package buffer

import (
	"slices"
	"sync"
	"time"
)

// Large slices are kept on a free list, and not in a [sync.Pool]. Making one soon sets off a collection, which would
// empty the pool, and its memory often comes fresh from the kernel, at a page fault for every 4 KB.

const (
	// freeListLife is how long a slice that nobody wants is kept: from once to twice this.
	freeListLife = 2 * time.Second
	// maxWaste is how many times as large as was asked for a slice may be.
	maxWaste = 2
)

var freeList = struct {
	sync.Mutex
	slices      []freed // oldest first
	bytes, most int
	clearing    bool // a timer will call clearFreeList
}{most: 32 << 20}

type freed struct {
	bytes []byte
	stale bool // it was there at the last clearing
}

// KeepAtMost sets how many bytes of released slices the process keeps.
func KeepAtMost(bytes int) {
	freeList.Lock()
	defer freeList.Unlock()
	freeList.most = bytes
}

// Take returns an empty slice with room for n bytes.
func Take(n int) []byte {
	if n > Piece {
		if b := takeFreed(n); b != nil {
			return b
		}
		n += n / 32 // so that it will do for others of about that size
	}
	return make([]byte, 0, n) // which clears in pieces, as append doesn't
}

func takeFreed(n int) []byte {
	freeList.Lock()
	defer freeList.Unlock()
	best, room := -1, maxWaste*n+n/8
	for i, s := range freeList.slices {
		if n <= cap(s.bytes) && cap(s.bytes) <= room {
			best, room = i, cap(s.bytes)
		}
	}
	if best < 0 {
		return nil
	}
	return unshelve(best)
}

func unshelve(i int) []byte {
	b := freeList.slices[i].bytes
	freeList.slices, freeList.bytes = slices.Delete(freeList.slices, i, i+1), freeList.bytes-cap(b)
	return b
}

// Release lets [Take] hand out a slice again, if it is large. Nothing may refer to it any more, up to its capacity.
func Release(b []byte) {
	if cap(b) <= Piece {
		return
	}
	freeList.Lock()
	defer freeList.Unlock()
	freeList.slices, freeList.bytes = append(freeList.slices, freed{bytes: b[:0]}), freeList.bytes+cap(b)
	for freeList.bytes > freeList.most {
		unshelve(0)
	}
	if !freeList.clearing {
		freeList.clearing = true
		time.AfterFunc(freeListLife, clearFreeList)
	}
}

func clearFreeList() {
	freeList.Lock()
	defer freeList.Unlock()
	for len(freeList.slices) > 0 && freeList.slices[0].stale {
		unshelve(0)
	}
	for i := range freeList.slices {
		freeList.slices[i].stale = true
	}
	freeList.clearing = len(freeList.slices) > 0
	if freeList.clearing {
		time.AfterFunc(freeListLife, clearFreeList)
	}
}
