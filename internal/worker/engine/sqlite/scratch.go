package sqlite

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/room"
	"paddock/internal/worker/engine/sqlite/core"
)

const (
	scratchOwnBytes    = 64 << 10 // of memory; a scratch file that needs more borrows it
	scratchMemoryBytes = 1 << 20  // the rest of a larger one is on disk
)

var scratchMemory = sync.Pool{New: func() any { return new([scratchMemoryBytes]byte) }}

// A scratchFile is a journal, a sort or a temporary database. Its end is in memory, so SQLite's many
// small appends reach the disk in large pieces, if at all. Any failure of the disk finishes the connection:
// SQLite would take a journal that it can't read for one that has ended, and go on with half a rollback.
type scratchFile struct {
	conn  *Conn
	total *atomic.Int64 // that its size counts towards; nil for the journal

	disk   *fsutil.TempFile
	stored int64  // how many of the first bytes are on the disk
	tail   []byte // the rest

	own      []byte // tail's room, while that is borrowed
	borrowed *[scratchMemoryBytes]byte
}

func (*scratchFile) Lock(core.Lock) error   { return nil }
func (*scratchFile) Unlock(core.Lock)       {}
func (*scratchFile) Committed()             {}
func (f *scratchFile) Size() (int64, error) { return f.size(), nil }
func (f *scratchFile) Close() error         { return f.Truncate(0) }

func (f *scratchFile) size() int64 { return f.stored + int64(len(f.tail)) }

// onDisk returns the part of p, at off, that lies before the tail.
func (f *scratchFile) onDisk(p []byte, off int64) []byte {
	return p[:min(max(f.stored-off, 0), int64(len(p)))]
}

// from returns the tail from a place in the file on.
func (f *scratchFile) from(off int64) []byte {
	return f.tail[min(max(off-f.stored, 0), int64(len(f.tail))):]
}

func (f *scratchFile) ReadAt(p []byte, off int64) (n int, err error) {
	if front := f.onDisk(p, off); len(front) > 0 {
		if n, err = f.disk.ReadAt(front, off); err != nil {
			return n, f.conn.abort(err)
		}
	}
	n += copy(p[n:], f.from(off))
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *scratchFile) WriteAt(p []byte, off int64) (n int, err error) {
	if off == f.size() && len(f.tail)+len(p) <= cap(f.tail) && f.total == nil { // every commit comes this way
		f.tail = append(f.tail, p...)
		return len(p), nil
	}
	if end := off + int64(len(p)); end > f.size() {
		err = f.grow(end)
	}
	if front := f.onDisk(p, off); len(front) > 0 && err == nil {
		n, err = f.disk.WriteAt(front, off)
	}
	if err != nil {
		return n, f.conn.abort(err)
	}
	return n + copy(f.from(off), p[n:]), nil
}

// grow adds zeros up to size.
func (f *scratchFile) grow(size int64) error {
	growth, limits := size-f.size(), &f.conn.limits
	if f.count(growth) > limits.TransactionBytes {
		f.count(-growth)
		return limits.transactionError("the temporary space needed")
	}
	if size-f.stored > scratchMemoryBytes {
		err := f.spill(size)
		if err != nil {
			f.count(-growth)
		}
		return err
	}
	if size-f.stored > scratchOwnBytes && f.borrowed == nil {
		f.own, f.borrowed = f.tail, scratchMemory.Get().(*[scratchMemoryBytes]byte)
		f.tail = append(f.borrowed[:0], f.tail...)
	}
	f.tail = append(f.tail, make([]byte, growth)...)
	return nil
}

// count adds to the total, and returns it.
func (f *scratchFile) count(bytes int64) int64 {
	if f.total == nil {
		return 0
	}
	return f.total.Add(bytes)
}

// spill moves the tail to the disk, and makes the file there so long. A tenant leaves others as much room as it takes.
// A disk that is full or hung is no fault of the statement's, which can run on another worker.
func (f *scratchFile) spill(size int64) (err error) {
	if err = room.Local().Fits(size - f.stored + f.count(0)); errors.Is(err, room.ErrTooLarge) {
		return Imposed("SQLITE_FULL", "the temporary space needed exceeds what this worker's disk can spare; do the work in smaller parts")
	} else if err != nil {
		return err
	}
	if f.disk == nil {
		if f.disk, err = fsutil.CreateTemp(f.conn.pool.tempDir, "scratch-"); err != nil {
			return err
		}
	}
	_, err = f.disk.WriteAt(f.tail, f.stored)
	if err = cmp.Or(err, f.disk.Truncate(size)); err == nil {
		f.stored, f.tail = size, f.tail[:0]
	}
	return err
}

func (f *scratchFile) Truncate(size int64) (err error) {
	size = min(size, f.size())
	f.count(size - f.size())
	if size < f.stored {
		f.stored, err = size, f.conn.abort(f.disk.Truncate(size))
	}
	f.tail = f.tail[:size-f.stored]
	if size > 0 {
		return err
	}
	if f.borrowed != nil {
		scratchMemory.Put(f.borrowed)
		f.tail, f.own, f.borrowed = f.own[:0], nil, nil
	}
	if f.disk != nil {
		_ = f.disk.Close() // nothing in it is needed, and SQLite may have just committed
		f.disk = nil
	}
	return err
}
