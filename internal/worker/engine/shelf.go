package engine

import (
	"slices"
	"sync"
	"time"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/room"
)

// Answers that are kept only for a resend give way to open transactions: once the memory that they share
// begins to fill, they go to the disk. One that the disk has no room for stays in memory.

const (
	shelfBlock = 16 << 10
	leastShelf = 2 << 10 // smaller answers stay, which makes 16 KiB for a tenant
	shelfRetry = 100 * time.Millisecond
)

var blankBlock [shelfBlock]byte

// A shelf is one temporary file for the answers of all tenants. It exists while it holds any.
type shelf struct {
	dir string

	mu   sync.Mutex
	file *fsutil.TempFile
	size int64
	free []int64 // offsets of blocks
}

// A shelved answer is in these blocks.
type shelved struct {
	blocks []int64
	size   int
}

// put stores an answer, or returns nil. It leaves others as much of the disk as it takes. The caller holds h.mu.
func (h *shelf) put(answer []byte) *shelved {
	if len(answer) > len(h.free)*shelfBlock && room.Local().Fits(h.size+2*room.Step) != nil {
		return nil
	}
	var err error
	if h.file == nil {
		if h.file, err = fsutil.CreateTemp(h.dir, "answers-"); err != nil {
			return nil
		}
	}
	s := &shelved{size: len(answer)}
	for part := range slices.Chunk(answer, shelfBlock) {
		if len(h.free) == 0 {
			h.free, h.size = append(h.free, h.size), h.size+shelfBlock
		}
		at := h.free[len(h.free)-1]
		h.free, s.blocks = h.free[:len(h.free)-1], append(s.blocks, at)
		if _, err = h.file.WriteAt(part, at); err != nil {
			h.vacate(s)
			return nil
		}
	}
	return s
}

// get returns an answer, or nil if the disk has lost it.
func (h *shelf) get(s *shelved) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	answer := make([]byte, s.size)
	for i, at := range s.blocks {
		if _, err := h.file.ReadAt(answer[i*shelfBlock:min((i+1)*shelfBlock, s.size)], at); err != nil {
			return nil
		}
	}
	return answer
}

func (h *shelf) drop(s *shelved) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.vacate(s)
}

// vacate erases an answer, since the file may outlast its tenant. The caller holds h.mu.
func (h *shelf) vacate(s *shelved) {
	if h.free = append(h.free, s.blocks...); int64(len(h.free))*shelfBlock == h.size {
		_ = h.file.Close() // nothing in it is needed
		h.file, h.size, h.free = nil, 0, nil
		return
	}
	for _, at := range s.blocks {
		_, _ = h.file.WriteAt(blankBlock[:], at) // a file that has failed takes no more, and so is soon closed
	}
}

// crowds says whether a locked stream's answer should go to the shelf.
func (e *Engine) crowds(s *stream) bool {
	return s.repeatOnly && s.conn == nil && len(s.last.answer) > leastShelf && e.held.Used() > e.cfg.BusyMemory/16
}

// shelve moves a locked stream's answer there. It doesn't wait for others, since the stream's next request would too.
func (e *Engine) shelve(s *stream) {
	if !e.shelf.mu.TryLock() {
		s.timer.Reset(shelfRetry)
		return
	}
	defer e.shelf.mu.Unlock()
	if s.last.shelved = e.shelf.put(s.last.answer); s.last.shelved != nil {
		s.last.answer = nil
		s.kept.Force(int64(s.stored.size()))
	}
}

// forgetLast drops a locked stream's last exchange.
func (e *Engine) forgetLast(s *stream) {
	if s.last.shelved != nil {
		go e.shelf.drop(s.last.shelved)
	}
	s.last = exchange{}
}
