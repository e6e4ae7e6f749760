package wal

import (
	"os"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/rawfile"
)

// A small write only copies into the kernel's cache, so it is made without telling Go's scheduler. But
// a file system can make it wait for a slow disk, and a worker with one thread then stands still.
// So a write or an fsync that takes longer than usual ends that for a while.
const (
	maxRawWrite = 64 << 10
	usualWrite  = time.Millisecond
	usualSync   = 10 * time.Millisecond
	waryFactor  = 20 // times the excess
	maxWary     = 10 * time.Second
)

// A writer puts bytes on the disk.
type writer struct {
	aio       *aio // nil if the kernel has none to give
	waryUntil time.Time
}

func (w *writer) writeAndSync(f *os.File, data []byte, at int64) error {
	began := time.Now()
	if err := w.write(f, data, at, began); err != nil {
		return err
	}
	written := time.Now()
	if err := fault.Disk(fault.Sync); err != nil {
		return err
	}
	err := w.aio.fdatasync(f.Fd()) // the file's timestamps would cost a second disk write
	w.learn(began, written, time.Now())
	return err
}

func (w *writer) write(f *os.File, data []byte, at int64, now time.Time) error {
	if err := fault.Disk(fault.Write); err != nil {
		return err
	}
	if len(data) <= maxRawWrite && !now.Before(w.waryUntil) {
		return rawfile.WriteOut(f, data, at)
	}
	_, err := f.WriteAt(data, at)
	return err
}

func (w *writer) learn(began, written, synced time.Time) {
	excess := max(written.Sub(began)-usualWrite, synced.Sub(written)-usualSync)
	if until := synced.Add(min(waryFactor*excess, maxWary)); until.After(w.waryUntil) {
		w.waryUntil = until
	}
}
