package pagefile

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/buffer"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/lease"
	"paddock/internal/base/rawfile"
	"paddock/internal/base/room"
)

const (
	// chunkSize is the unit in which files are fetched and cached.
	chunkSize = 32 << 10
	// syncChunks is how many chunks are written from one fsync to the next.
	syncChunks = 32
	// writeChunks is the most in one write.
	writeChunks = 16
	// eraseSlots is how many slots are erased between two rests, and scanSlots how many are looked at under the lock.
	eraseSlots, scanSlots = 8, 1024
)

// A fileKey names a file across tenants. It holds the owner's id, not its name, so that a reused
// name shares nothing with the tenant that had it before.
type fileKey struct {
	owner lease.TenantID
	file  FileID
}

type chunkKey struct {
	fileKey
	index uint32
}

func (k fileKey) chunk(offset uint32) chunkKey { return chunkKey{k, offset / chunkSize} }

func chunkStart(offset uint32) uint32 { return offset / chunkSize * chunkSize }

// A diskCache keeps chunks of stored files in the slots of one local file. It promises nothing
// about the bytes that it returns: a slot may be reused or damaged under a reader, and every
// reader checks a hash.
type diskCache struct {
	file    *os.File
	entries *os.File // see diskindex.go
	limit   int      // slots
	bypass  bypass

	writing  sync.Mutex   // the kernel takes one write to a file at a time, and its waiters would spin
	unsynced atomic.Int64 // chunks
	syncing  atomic.Bool

	mu     sync.Mutex
	index  map[chunkKey]int
	chunks map[fileKey]int // how many are in the index
	slots  []diskSlot
	free   []int    // slots that may have old bytes, in the order in which they were freed
	holes  []int    // free slots that have been erased
	dirty  []uint32 // by slot: how many of its bytes may not be zeros
	hand   int      // of the eviction clock
}

type diskSlot struct {
	key    chunkKey
	length uint32 // 0: free, or being written
	used   bool
}

// share is the most that is fetched for one tenant without its asking.
func (c *diskCache) share() int64 { return room.Local().CacheRoom(int64(c.limit)*chunkSize) / 2 }

func (c *diskCache) hasSome(key fileKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.chunks[key] > 0
}

// find returns the slot that holds the file from offset up to end, or to the end of that chunk.
func (c *diskCache) find(key fileKey, offset, end uint32) (int, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot, ok := c.index[key.chunk(offset)]
	if !ok || c.slots[slot].length < min(end-chunkStart(offset), chunkSize) {
		return 0, false
	}
	c.slots[slot].used = true
	return slot, true
}

// read fills dst with the extent, if all of it is cached.
func (c *diskCache) read(key fileKey, at extent, dst []byte) bool {
	if room.Local().Hung() {
		return false
	}
	for offset := at.start; offset < at.end; {
		slot, ok := c.find(key, offset, at.end)
		if !ok || c.bypass.on.Load() {
			return false
		}
		next, began := min(chunkStart(offset)+chunkSize, at.end), time.Now()
		if _, err := rawfile.ReadAt(c.file, dst[offset-at.start:next-at.start], int64(slot)*chunkSize+int64(offset%chunkSize)); err != nil {
			return false
		}
		c.bypass.noteChunk(began)
		offset = next
	}
	return true
}

// missing trims the cached chunks off both ends of the extent.
func (c *diskCache) missing(key fileKey, at extent) extent {
	cached := func(offset uint32) bool { _, ok := c.find(key, offset, at.end); return ok }
	for at.start < at.end && cached(at.start) {
		at.start = min(chunkStart(at.start)+chunkSize, at.end)
	}
	for at.start < at.end && cached(at.end-1) {
		at.end = max(chunkStart(at.end-1), at.start)
	}
	return at
}

// write caches data, which starts at a chunk's start. If the disk refuses, or is being passed by, it isn't cached.
// A write that hangs is left behind, with its slots and a copy of its data.
func (c *diskCache) write(key fileKey, offset uint32, data []byte) {
	for part := range slices.Chunk(data, writeChunks*chunkSize) {
		if c.bypass.on.Load() || room.Local().Hung() {
			return
		}
		own, at := buffer.Get(len(part)), offset
		offset += uint32(copy(*own, part))
		err := room.Local().Await(func() error {
			defer buffer.Put(own)
			return c.fill(key, at, *own)
		})
		if err != nil {
			return
		}
	}
}

var errNoSlot = errors.New("the disk cache has no room")

// fill is write, for however long the disk takes.
func (c *diskCache) fill(key fileKey, offset uint32, data []byte) error {
	for len(data) > 0 {
		slots := c.reserve((len(data)+chunkSize-1)/chunkSize, room.Local().CacheMayGrow())
		if len(slots) == 0 {
			return errNoSlot
		}
		for len(slots) > 0 {
			n := 1
			for n < len(slots) && slots[n] == slots[0]+n {
				n++
			}
			run := data[:min(n*chunkSize, len(data))]
			if err := c.writeRun(slots[0], key, offset, run); err != nil {
				c.release(slots)
				return err
			}
			slots, data, offset = slots[n:], data[len(run):], offset+uint32(len(run))
		}
	}
	return nil
}

// writeRun fills slots that follow each other.
func (c *diskCache) writeRun(first int, key fileKey, offset uint32, run []byte) error {
	var filled []diskSlot
	for chunk := range slices.Chunk(run, chunkSize) {
		filled = append(filled, diskSlot{key: key.chunk(offset), length: uint32(len(chunk)), used: true})
		offset += chunkSize
	}
	c.writing.Lock()
	err := room.Local().WatchWrite(c.file, c.cover(first, run), int64(first)*chunkSize)
	if err == nil {
		c.describe(first, filled...)
	}
	c.writing.Unlock()
	if err != nil {
		return err
	}
	c.mu.Lock()
	for i, s := range filled {
		c.link(first+i, s)
	}
	c.mu.Unlock()
	c.writeBehind(len(filled))
	return nil
}

// cover returns the run, with zeros for whatever more its last slot, which is the caller's, held before.
func (c *diskCache) cover(first int, run []byte) []byte {
	var left int
	c.mu.Lock()
	for at := 0; at < len(run); at += chunkSize {
		dirty, length := &c.dirty[first+at/chunkSize], min(len(run)-at, chunkSize)
		left, *dirty = int(*dirty)-length, uint32(length)
	}
	c.mu.Unlock()
	if left <= 0 {
		return run
	}
	return slices.Concat(run, make([]byte, left))
}

// writeBehind sends the cache to the disk a little at a time. It needn't be durable, but the kernel
// would save it up and write it all at once, and the log's fsyncs would wait behind that.
func (c *diskCache) writeBehind(chunks int) {
	unsynced := c.unsynced.Add(int64(chunks))
	if unsynced < syncChunks {
		return
	}
	if underWay := c.syncing.Swap(true); underWay {
		return
	}
	c.unsynced.Store(0)
	go func() {
		_ = c.file.Sync() // readers check what they get
		c.syncing.Store(false)
	}()
}

// reserve returns up to n slots, ascending, which are then the caller's. Unless the file may grow, they have their room on the disk already.
func (c *diskCache) reserve(n int, grow bool) (slots []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range n {
		slot, ok := c.vacate(grow)
		if !ok {
			break
		}
		slots = append(slots, slot)
	}
	slices.Sort(slots)
	return slots
}

// vacate is called with c.mu held.
func (c *diskCache) vacate(grow bool) (int, bool) {
	from := &c.free
	if len(c.free) == 0 && grow {
		from = &c.holes
	}
	if last := len(*from) - 1; last >= 0 {
		slot := (*from)[last]
		*from = (*from)[:last]
		return slot, true
	}
	if !grow && len(c.index) == 0 {
		return 0, false
	}
	if grow && len(c.slots) < c.limit {
		c.slots, c.dirty = append(c.slots, diskSlot{}), append(c.dirty, 0)
		return len(c.slots) - 1, true
	}
	for range 2 * len(c.slots) {
		c.hand = (c.hand + 1) % len(c.slots)
		if s := &c.slots[c.hand]; s.used {
			s.used = false
		} else if s.length > 0 {
			c.unlink(c.hand)
			return c.hand, true
		}
	}
	return 0, false
}

// link and unlink are called with c.mu held.
func (c *diskCache) link(slot int, s diskSlot) {
	if old, ok := c.index[s.key]; ok {
		if c.slots[old].length > s.length {
			c.free = append(c.free, slot)
			return
		}
		c.unlink(old)
		c.free = append(c.free, old)
	}
	c.slots[slot], c.index[s.key] = s, slot
	c.chunks[s.key.fileKey]++
}

func (c *diskCache) unlink(slot int) {
	key := c.slots[slot].key
	c.slots[slot] = diskSlot{}
	delete(c.index, key)
	c.chunks[key.fileKey]--
	if c.chunks[key.fileKey] == 0 {
		delete(c.chunks, key.fileKey)
	}
}

func (c *diskCache) release(slots []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, slot := range slots {
		if c.dirty[slot] > 0 {
			c.free = append(c.free, slot)
		} else {
			c.holes = append(c.holes, slot)
		}
	}
}

// forget frees the chunks that hold the extent.
func (c *diskCache) forget(key fileKey, at extent) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for offset := chunkStart(at.start); offset < at.end; offset += chunkSize {
		if slot, ok := c.index[key.chunk(offset)]; ok {
			c.unlink(slot)
			c.free = append(c.free, slot)
		}
	}
}

// purge erases from the disk the chunks of the files that doomed picks, and whatever free slots hold.
// It calls rest between its steps, with no lock held.
func (c *diskCache) purge(doomed func(fileKey) bool, rest func()) {
	for slot, more := 0, true; more; rest() {
		c.mu.Lock()
		for end := min(slot+scanSlots, len(c.slots)); slot < end; slot++ {
			if s := &c.slots[slot]; s.length > 0 && doomed(s.key.fileKey) {
				c.unlink(slot)
				c.free = append(c.free, slot)
			}
		}
		more = slot < len(c.slots)
		c.mu.Unlock()
	}
	c.eraseFree(rest)
}

// shrink gives so many bytes back to the disk, or all that the cache has.
func (c *diskCache) shrink(bytes int64) {
	bytes -= c.eraseFree(func() {})
	c.erase(c.reserve(int((bytes+chunkSize-1)/chunkSize), false))
}

// eraseFree erases the slots that are free now, unless they are reused first. It returns how much they held.
func (c *diskCache) eraseFree(rest func()) (bytes int64) {
	c.mu.Lock()
	for left := len(c.free); left > 0 && len(c.free) > 0; left -= eraseSlots {
		oldest := slices.Clone(c.free[:min(eraseSlots, len(c.free))])
		c.free = c.free[len(oldest):]
		c.mu.Unlock()
		bytes += c.erase(oldest)
		rest()
		c.mu.Lock()
	}
	c.mu.Unlock()
	return bytes
}

// erase frees the room of slots that are the caller's, and releases them. It returns how much they held.
func (c *diskCache) erase(slots []int) (bytes int64) {
	c.mu.Lock()
	for _, slot := range slots {
		bytes += int64(c.dirty[slot])
		c.dirty[slot] = 0
	}
	c.mu.Unlock()
	for _, slot := range slots {
		c.describe(slot, diskSlot{})
		_ = fsutil.Punch(c.file, int64(slot)*chunkSize, chunkSize) // only on a disk that takes no writes; the slot is overwritten at its next use
	}
	c.release(slots)
	return bytes
}

func (c *diskCache) bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(len(c.index)) * chunkSize
}
