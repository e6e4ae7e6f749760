package backup

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A pieceCache keeps the decoded parts and blocks that were used last.
type pieceCache struct {
	mu    sync.Mutex
	lists *simplelru.LRU[string, []piece]
	room  int // bytes
}

func newPieceCache(bytes int) *pieceCache {
	c := &pieceCache{room: bytes}
	c.lists, _ = simplelru.NewLRU(math.MaxInt, func(_ string, listed []piece) { c.room += memoryOf(listed) }) // only a size of 0 fails
	return c
}

func (c *pieceCache) get(key string) ([]piece, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lists.Get(key)
}

// add keeps the new list even if it is too large, since each page that its tenants read would fetch it again.
func (c *pieceCache) add(key string, listed []piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lists.Remove(key)
	for c.room -= memoryOf(listed); c.room < 0 && c.lists.Len() > 0; {
		c.lists.RemoveOldest()
	}
	c.lists.Add(key, listed)
}

// memoryOf is an estimate.
func memoryOf(listed []piece) (bytes int) {
	const perPiece, perFile, perRecord = 160, 96, 24
	for _, p := range listed {
		bytes += perPiece + len(p.Head) + perFile*len(p.Files)
		for _, logged := range p.Log {
			bytes += perRecord + len(logged)
		}
	}
	return bytes
}
