package buffer

import (
	"slices"
	"sync"
	"time"
)

// Large slices are kept on a shelf, and not in a [sync.Pool]. Making one soon sets off a collection, which would
// empty the pool, and its memory often comes fresh from the kernel, at a page fault for every 4 KB.

const (
	// shelfLife is how long a slice that nobody wants is kept: from once to twice this.
	shelfLife = 2 * time.Second
	// maxWaste is how many times as large as was asked for a slice may be.
	maxWaste = 2
)

var shelf = struct {
	sync.Mutex
	slices      []shelved // oldest first
	bytes, most int
	clearing    bool // a timer will call clearShelf
}{most: 32 << 20}

type shelved struct {
	bytes []byte
	stale bool // it was there at the last clearing
}

// KeepAtMost sets how many bytes of released slices the process keeps.
func KeepAtMost(bytes int) {
	shelf.Lock()
	defer shelf.Unlock()
	shelf.most = bytes
}

// Take returns an empty slice with room for n bytes.
func Take(n int) []byte {
	if n > Piece {
		if b := takeShelved(n); b != nil {
			return b
		}
		n += n / 32 // so that it will do for others of about that size
	}
	return make([]byte, 0, n) // which clears in pieces, as append doesn't
}

func takeShelved(n int) []byte {
	shelf.Lock()
	defer shelf.Unlock()
	best, room := -1, maxWaste*n+n/8
	for i, s := range shelf.slices {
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
	b := shelf.slices[i].bytes
	shelf.slices, shelf.bytes = slices.Delete(shelf.slices, i, i+1), shelf.bytes-cap(b)
	return b
}

// Release lets [Take] hand out a slice again, if it is large. Nothing may refer to it any more, up to its capacity.
func Release(b []byte) {
	if cap(b) <= Piece {
		return
	}
	shelf.Lock()
	defer shelf.Unlock()
	shelf.slices, shelf.bytes = append(shelf.slices, shelved{bytes: b[:0]}), shelf.bytes+cap(b)
	for shelf.bytes > shelf.most {
		unshelve(0)
	}
	if !shelf.clearing {
		shelf.clearing = true
		time.AfterFunc(shelfLife, clearShelf)
	}
}

func clearShelf() {
	shelf.Lock()
	defer shelf.Unlock()
	for len(shelf.slices) > 0 && shelf.slices[0].stale {
		unshelve(0)
	}
	for i := range shelf.slices {
		shelf.slices[i].stale = true
	}
	shelf.clearing = len(shelf.slices) > 0
	if shelf.clearing {
		time.AfterFunc(shelfLife, clearShelf)
	}
}
