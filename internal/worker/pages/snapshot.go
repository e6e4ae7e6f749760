package pages

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"paddock/internal/base/lease"
)

// A Snapshot is a database at one txid. Until it is released, the versions and the files that it
// may need are kept. One goroutine at a time may use it.
type Snapshot struct {
	db    *DB
	state state
	base  base

	// Guarded by db.mu.
	saved    table // replaced versions, which the newest snapshot that can see them holds for all
	released bool
}

// Snapshot pins the last txid that was applied.
func (db *DB) Snapshot() *Snapshot {
	s := &Snapshot{db: db}
	db.mu.Lock()
	defer db.mu.Unlock()
	s.pin()
	return s
}

// Clone returns another snapshot of the same txid. s must not have been released.
func (s *Snapshot) Clone() *Snapshot {
	db := s.db
	db.mu.Lock()
	defer db.mu.Unlock()
	clone := &Snapshot{db: db, state: s.state, base: s.base}
	db.pins = slices.Insert(db.pins, slices.Index(db.pins, s), clone) // before s, so that it finds what s has saved
	return clone
}

// pin is called with db.mu held.
func (s *Snapshot) pin() {
	s.state, s.base = s.db.state, s.db.base
	s.db.pins = append(s.db.pins, s)
}

// Release ends the snapshot. Calling it again does nothing.
func (s *Snapshot) Release() {
	if pinned := s.unpin(); len(pinned) > 0 {
		s.db.eachVersion(pinned, s.db.unspill)
		s.db.cache.trim(len(pinned))
	}
}

// unpin returns the pages that were kept for old images, if no snapshot has one any more.
func (s *Snapshot) unpin() (pinned []uint32) {
	db := s.db
	db.mu.Lock()
	defer db.mu.Unlock()
	if s.released {
		return nil
	}
	i := slices.Index(db.pins, s)
	db.pins = slices.Delete(db.pins, i, i+1)
	for number, v := range s.saved.all {
		if i > 0 {
			db.pins[i-1].adopt(number, v)
		} else {
			db.free(v)
		}
	}
	s.saved, s.released = table{}, true
	if !db.hasOldImages() {
		pinned, db.pinned = db.pinned, nil
	}
	return pinned
}

// adopt takes over a version that no newer snapshot needs. It is called with db.mu held.
func (s *Snapshot) adopt(number uint32, v version) {
	if v.txid > s.state.txid {
		s.db.free(v)
		return
	}
	s.db.set(&s.saved, number, v)
}

// TXID returns the last txid that the snapshot reflects.
func (s *Snapshot) TXID() lease.TXID { return s.state.txid }

// Size returns the file's size in bytes.
func (s *Snapshot) Size() int64 { return s.state.size }

// Current says whether no page has changed since the snapshot was taken.
func (s *Snapshot) Current() bool {
	s.db.mu.Lock()
	defer s.db.mu.Unlock()
	return s.db.changed <= s.state.txid
}

// ReadAt reads as [io.ReaderAt] does.
func (s *Snapshot) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if len(p) < PageSize && s.peek(p, offset) {
		return len(p), nil
	}
	return readAt(p, offset, s.state.size, func(number uint32, dst *page) error { return s.read(ctx, number, dst, true) })
}

// peek is like [Writer.peek].
func (s *Snapshot) peek(p []byte, offset int64) bool {
	if !inOnePage(p, offset, s.state.size) {
		return false
	}
	s.db.mu.Lock()
	defer s.db.mu.Unlock()
	_, v, _ := s.find(uint32(offset / PageSize)) // after an error it has no frame
	if v.frame != 0 {
		copy(p, s.db.resident(v)[offset%PageSize:])
	}
	return v.frame != 0
}

func inOnePage(p []byte, offset, size int64) bool {
	return offset >= 0 && offset+int64(len(p)) <= min(size, (offset/PageSize+1)*PageSize)
}

// PageHash returns the checksum of a page, without reading the page.
func (s *Snapshot) PageHash(ctx context.Context, number uint32) (uint64, error) {
	s.db.mu.Lock()
	t, v, err := s.find(number)
	s.db.mu.Unlock()
	if t != nil || err != nil {
		return v.hash, err
	}
	return s.db.files.PageHash(ctx, s.base.image, number)
}

// find returns the version that the snapshot sees, and its table. The table is nil if the page is
// to be read from the snapshot's image. It is called with db.mu held.
func (s *Snapshot) find(number uint32) (*table, version, error) {
	db := s.db
	if db.err != nil {
		return nil, version{}, db.err
	}
	if s.released {
		return nil, version{}, ErrClosed
	}
	if v, ok := db.current.get(number); ok && v.txid <= s.state.txid {
		return &db.current, v, nil
	}
	for _, pin := range db.pins[slices.Index(db.pins, s):] {
		if v, ok := pin.saved.get(number); ok && v.txid <= s.state.txid {
			return &pin.saved, v, nil
		}
	}
	return nil, version{}, nil
}

// read fills dst with a page. keep says whether the page should then be in memory.
func (s *Snapshot) read(ctx context.Context, number uint32, dst *page, keep bool) error {
	found, v, err := s.readVersion(number, dst, keep)
	if !found && err == nil {
		err = s.load(ctx, number, dst, keep)
	}
	if v.frame == 0 && keep {
		s.db.cache.makeRoom()
	}
	return err
}

// readVersion is read, unless the page is only in the snapshot's image.
func (s *Snapshot) readVersion(number uint32, dst *page, keep bool) (found bool, _ version, _ error) {
	s.db.mu.Lock()
	t, v, err := s.find(number)
	if found = t != nil; found {
		err = s.db.copyVersion(t, number, v, dst, keep)
	}
	s.db.mu.Unlock()
	return found, v, err
}

// load reads a page from the snapshot's image.
func (s *Snapshot) load(ctx context.Context, number uint32, dst *page, keep bool) error {
	db := s.db
	db.cache.loads.Inc()
	keep = db.readAhead(s.base.image, number) && keep
	hash, err := db.files.ReadPage(ctx, s.base.image, number, dst)
	if err == nil && db.files.Passing() {
		db.expectChildren(ctx, s.base.image, number, dst)
	}
	if err != nil || !keep || hash == 0 {
		return err
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	// With no version in current, the page hasn't changed since the base. It may have since an older image.
	if _, ok := db.current.get(number); ok || s.base != db.base || db.err != nil || s.released {
		return nil
	}
	var since lease.TXID
	if db.hasOldImages() {
		since = db.base.txid
	}
	if v, err := db.newVersion(number, since, hash, dst); err == nil {
		v.loaded = true
		db.current.put(number, v)
	}
	return nil
}

var pagePool = sync.Pool{New: func() any { return new(page) }}

// readAt serves a read of any range of a file from whole pages.
func readAt(p []byte, offset, size int64, read func(uint32, *page) error) (n int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at offset %d", offset)
	}
	for want := int(min(int64(len(p)), max(size-offset, 0))); n < want; {
		at := offset + int64(n)
		number, within := uint32(at/PageSize), int(at%PageSize)
		step := min(PageSize-within, want-n)
		if step == PageSize {
			err = read(number, (*page)(p[n:]))
		} else {
			whole := pagePool.Get().(*page)
			err = read(number, whole)
			copy(p[n:n+step], whole[within:])
			pagePool.Put(whole)
		}
		if errors.Is(err, io.EOF) { // of a connection to storage, which no caller may take for the file's
			err = fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
		}
		if err != nil {
			return n, err
		}
		n += step
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
