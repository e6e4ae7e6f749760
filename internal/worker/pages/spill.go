package pages

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"paddock/internal/base/crypt"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/rawfile"
	"paddock/internal/base/room"
	"paddock/internal/worker/pages/pagefile"
)

// A spillFile holds unsaved pages that memory has no room for. It is never synced: the log has all
// that was committed, and a database that loses a spilled page is opened afresh from there. It is encrypted as temporary files are.
type spillFile struct {
	file  *os.File
	limit int64 // slots
	inUse atomic.Int64
	late  atomic.Int64 // changes that were given up, and haven't returned

	// A sound disk may take long over a large hole. Writes wait for that here, where they aren't watched, and not in the kernel.
	freeing sync.RWMutex

	mu    sync.Mutex
	slots slotList
	claim room.Claim

	keyed sync.Mutex // which no call to the disk holds
	keys  []crypt.Scratch
}

func openSpillFile(path string, bytes int64) (*spillFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC|syscall.O_NOATIME, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create the spill file: %w", err)
	}
	limit := min(bytes, pagefile.MaxSize) / PageSize
	return &spillFile{file: file, limit: limit, slots: slotList{limit: uint32(limit)}}, nil
}

func (s *spillFile) close() error { return s.file.Close() }

// change makes a call that changes the file, or gives it up if the disk hangs. It may then still take effect,
// so no other is made until it has returned: that one might be for the same slot.
func (s *spillFile) change(call func() error) error {
	if room.Local().Hung() || s.late.Load() > 0 {
		return room.ErrHung
	}
	returned := make(chan struct{})
	err := room.Local().Await(func() error {
		defer close(returned)
		return call()
	})
	if errors.Is(err, room.ErrHung) {
		s.late.Add(1)
		go func() {
			<-returned
			s.late.Add(-1)
		}()
	}
	return err
}

// write returns the page's slot, or 0 and the reason.
func (s *spillFile) write(p *page) (uint32, error) {
	slot, err := s.take()
	if err != nil {
		return 0, err
	}
	own := pagePool.Get().(*page)
	*own = *p
	s.newKey(slot).Apply(own[:], 0)
	err = s.change(func() error {
		defer pagePool.Put(own)
		s.freeing.RLock()
		defer s.freeing.RUnlock()
		return room.Local().WatchWrite(s.file, own[:], int64(slot)*PageSize)
	})
	if err != nil {
		s.free(slot)
		return 0, err
	}
	return slot, nil
}

func (s *spillFile) take() (uint32, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.claim.Resize((s.inUse.Load() + 1) * PageSize); err != nil {
		return 0, err
	}
	slot := s.slots.take()
	if slot == 0 {
		return 0, ErrFull
	}
	s.inUse.Add(1)
	return slot, nil
}

func (s *spillFile) newKey(slot uint32) crypt.Scratch {
	key := crypt.NewScratch()
	s.keyed.Lock()
	defer s.keyed.Unlock()
	for key != 0 && len(s.keys) <= int(slot) {
		s.keys = append(s.keys, 0)
	}
	if int(slot) < len(s.keys) {
		s.keys[slot] = key
	}
	return key
}

func (s *spillFile) key(slot uint32) crypt.Scratch {
	s.keyed.Lock()
	defer s.keyed.Unlock()
	if int(slot) >= len(s.keys) {
		return 0
	}
	return s.keys[slot]
}

func (s *spillFile) read(slot uint32, hash uint64, dst *page) error {
	if _, err := rawfile.ReadAt(s.file, dst[:], int64(slot)*PageSize); errors.Is(err, room.ErrHung) {
		return fmt.Errorf("%w: read an unsaved page: %w", ErrUnavailable, err)
	} else if err != nil {
		return fmt.Errorf("%w: read an unsaved page: %w", ErrCorrupt, err)
	}
	if s.key(slot).Apply(dst[:], 0); pagefile.Hash(dst) != hash {
		return fmt.Errorf("%w: an unsaved page in %s fails its checksum", ErrCorrupt, s.file.Name())
	}
	return nil
}

func (s *spillFile) free(slot uint32) {
	s.mu.Lock()
	_ = s.claim.Resize(s.inUse.Add(-1) * PageSize) // only growth can fail
	s.slots.put(slot)
	s.mu.Unlock()
}

// minHole is the shortest run of free slots that is given back. Each hole may wait for the disk,
// and scattered slots are soon used again.
const minHole = 64

// trim gives the disk back once nothing is spilled, and some of it before that if much is free.
func (s *spillFile) trim() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots.last > 0 && len(s.slots.free) == int(s.slots.last) && s.change(func() error { return s.file.Truncate(0) }) == nil {
		s.slots = slotList{limit: s.slots.limit}
	}
	s.slots.trim(readySlots, func(first, n uint32) {
		if n >= minHole {
			_ = s.punch(first, n) // it only takes up room
		}
	})
}

func (s *spillFile) punch(first, n uint32) error {
	return s.change(func() error {
		s.freeing.Lock()
		defer s.freeing.Unlock()
		return fsutil.Punch(s.file, int64(first)*PageSize, int64(n)*PageSize)
	})
}

// erase removes from the disk the pages that free slots still hold.
func (s *spillFile) erase() {
	s.trim()
	for range s.limit {
		if !s.eraseNext() {
			return
		}
	}
}

func (s *spillFile) eraseNext() (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots.erased == len(s.slots.free) {
		return false
	}
	// Any other failure is of a disk that takes no writes; the slot is overwritten at its next use.
	if errors.Is(s.punch(s.slots.free[s.slots.erased], 1), room.ErrHung) {
		return false
	}
	s.slots.erased++
	return true
}
