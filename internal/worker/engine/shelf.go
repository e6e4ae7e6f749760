package engine

import (
	"cmp"
	"context"
	"fmt"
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

var errShelfSlow = fmt.Errorf("%w: the answer that is kept for this request is on a disk that is too slow; send it again", ErrOverloaded)

// A shelf is one temporary file for the answers of all tenants. It exists while it holds any.
type shelf struct {
	dir string

	// The file can't be read beside a change. A change holds this for one call, so reads pass all that are queued.
	access sync.RWMutex

	mu   sync.Mutex // held while an answer is written or erased, so no request may wait for it
	file *fsutil.TempFile
	size int64
	free []int64 // offsets of blocks
}

// A shelved answer is in these blocks.
type shelved struct {
	file   *fsutil.TempFile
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
	s := &shelved{file: h.file, size: len(answer)}
	for part := range slices.Chunk(answer, shelfBlock) {
		if len(h.free) == 0 {
			h.free, h.size = append(h.free, h.size), h.size+shelfBlock
		}
		at := h.free[len(h.free)-1]
		h.free, s.blocks = h.free[:len(h.free)-1], append(s.blocks, at)
		if h.write(part, at) != nil {
			h.vacate(s)
			return nil
		}
	}
	return s
}

// write changes one block. The caller holds h.mu.
func (h *shelf) write(part []byte, at int64) error {
	h.access.Lock()
	defer h.access.Unlock()
	_, err := h.file.WriteAt(part, at)
	return err
}

// get returns a locked stream's answer, or nil if the disk has lost it.
func (h *shelf) get(ctx context.Context, deadline time.Time, s *shelved) ([]byte, error) {
	wait, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	read := make(chan []byte, 1)
	go func() { read <- h.read(wait, s) }()
	select {
	case answer := <-read:
		if answer != nil || wait.Err() == nil {
			return answer, nil
		}
	case <-wait.Done():
	}
	return nil, cmp.Or(ctx.Err(), errShelfSlow)
}

// read may outlast the get that started it, and so the answer. What it returns then is not used.
func (h *shelf) read(ctx context.Context, s *shelved) []byte {
	h.access.RLock()
	defer h.access.RUnlock()
	answer := make([]byte, s.size)
	for i, at := range s.blocks {
		if ctx.Err() != nil {
			return nil
		}
		if _, err := s.file.ReadAt(answer[i*shelfBlock:min((i+1)*shelfBlock, s.size)], at); err != nil {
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
		h.access.Lock()
		defer h.access.Unlock()
		_ = h.file.Close() // nothing in it is needed
		h.file, h.size, h.free = nil, 0, nil
		return
	}
	for _, at := range s.blocks {
		_ = h.write(blankBlock[:], at) // a file that has failed takes no more, and so is soon closed
	}
}

// crowds says whether a locked stream's answer should go to the shelf.
func (e *Engine) crowds(s *stream) bool {
	return s.repeatOnly && s.session.conn == nil && len(s.last.answer) > leastShelf && e.held.Used() > e.cfg.BusyMemory/16
}

// shelve starts to move a locked stream's answer there. The stream's requests don't wait for that: they use
// the answer in memory meanwhile, or replace it.
func (e *Engine) shelve(s *stream) {
	if !e.shelf.mu.TryLock() {
		s.timer.Reset(shelfRetry)
		return
	}
	answer, seq := s.last.answer, s.seq
	go func() {
		put := e.shelf.put(answer)
		e.shelf.mu.Unlock()
		if put == nil {
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.seq != seq || !e.crowds(s) {
			go e.shelf.drop(put)
			return
		}
		s.last.answer, s.last.shelved = nil, put
		s.session.kept.Force(int64(s.stored.size()))
	}()
}

// forgetLast drops a locked stream's last exchange.
func (e *Engine) forgetLast(s *stream) {
	if s.last.shelved != nil {
		go e.shelf.drop(s.last.shelved)
	}
	s.last = exchange{}
}
