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
	spillBlock = 16 << 10
	leastSpill = 2 << 10 // smaller answers stay, which makes 16 KiB for a tenant
	spillRetry = 100 * time.Millisecond
)

var blankBlock [spillBlock]byte

var errSpillSlow = fmt.Errorf("%w: the answer that is kept for this request is on a disk that is too slow; send it again", ErrOverloaded)

// A spillFile is one temporary file for the answers of all tenants. It exists while it holds any.
type spillFile struct {
	dir string

	// The file can't be read beside a change. A change holds this for one call, so reads pass all that are queued.
	access sync.RWMutex

	mu   sync.Mutex // held while an answer is written or erased, so no request may wait for it
	file *fsutil.TempFile
	size int64
	free []int64 // offsets of blocks
}

// A spilled answer is in these blocks.
type spilled struct {
	file   *fsutil.TempFile
	blocks []int64
	size   int
}

// put stores an answer, or returns nil. It leaves others as much of the disk as it takes. The caller holds h.mu.
func (h *spillFile) put(answer []byte) *spilled {
	if len(answer) > len(h.free)*spillBlock && room.Local().Fits(h.size+2*room.Step) != nil {
		return nil
	}
	var err error
	if h.file == nil {
		if h.file, err = fsutil.CreateTemp(h.dir, "answers-"); err != nil {
			return nil
		}
	}
	s := &spilled{file: h.file, size: len(answer)}
	for part := range slices.Chunk(answer, spillBlock) {
		if len(h.free) == 0 {
			h.free, h.size = append(h.free, h.size), h.size+spillBlock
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
func (h *spillFile) write(part []byte, at int64) error {
	h.access.Lock()
	defer h.access.Unlock()
	_, err := h.file.WriteAt(part, at)
	return err
}

// get returns a locked stream's answer, or nil if the disk has lost it.
func (h *spillFile) get(ctx context.Context, deadline time.Time, s *spilled) ([]byte, error) {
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
	return nil, cmp.Or(ctx.Err(), errSpillSlow)
}

// read may outlast the get that started it, and so the answer. What it returns then is not used.
func (h *spillFile) read(ctx context.Context, s *spilled) []byte {
	h.access.RLock()
	defer h.access.RUnlock()
	answer := make([]byte, s.size)
	for i, at := range s.blocks {
		if ctx.Err() != nil {
			return nil
		}
		if _, err := s.file.ReadAt(answer[i*spillBlock:min((i+1)*spillBlock, s.size)], at); err != nil {
			return nil
		}
	}
	return answer
}

func (h *spillFile) drop(s *spilled) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.vacate(s)
}

// vacate erases an answer, since the file may outlast its tenant. The caller holds h.mu.
func (h *spillFile) vacate(s *spilled) {
	if h.free = append(h.free, s.blocks...); int64(len(h.free))*spillBlock == h.size {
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

// crowds says whether a locked stream's answer should go to the disk.
func (e *Engine) crowds(s *stream) bool {
	return s.repeatOnly && s.session.conn == nil && len(s.last.answer) > leastSpill && e.held.Used() > e.cfg.BusyMemory/16
}

// spillAnswer starts to move a locked stream's answer there. The stream's requests don't wait for that: they use
// the answer in memory meanwhile, or replace it.
func (e *Engine) spillAnswer(s *stream) {
	if !e.spill.mu.TryLock() {
		s.timer.Reset(spillRetry)
		return
	}
	answer, seq := s.last.answer, s.seq
	go func() {
		put := e.spill.put(answer)
		e.spill.mu.Unlock()
		if put == nil {
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.seq != seq || !e.crowds(s) {
			go e.spill.drop(put)
			return
		}
		s.last.answer, s.last.spilled = nil, put
		s.session.kept.Force(int64(s.stored.Size()))
	}()
}

// forgetLast drops a locked stream's last exchange.
func (e *Engine) forgetLast(s *stream) {
	if s.last.spilled != nil {
		go e.spill.drop(s.last.spilled)
	}
	s.last = exchange{}
}
