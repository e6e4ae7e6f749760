package room

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/fault"
)

// hungAfter is long, since a busy disk must not pass for a hung one. Late fsyncs of the log are noticed well before.
const hungAfter = 5 * time.Second

// calls counts those under way in two batches. A new batch begins only once the one before has ended,
// so any number of calls that end don't hide one that doesn't.
type calls struct {
	batch    atomic.Uint32
	underWay [2]atomic.Int64
	late     time.Duration // of the batch before
	hung     atomic.Bool

	mu     sync.Mutex
	giveUp chan struct{} // closed at the next look that finds the disk hung; nil until someone waits
}

// A Call is one use of the disk.
type Call struct{ underWay *atomic.Int64 }

// Begin has a call watched until its End.
func (d *Disk) Begin() Call {
	if d == nil {
		return Call{}
	}
	underWay := &d.calls.underWay[d.calls.batch.Load()%2]
	underWay.Add(1)
	return Call{underWay}
}

// End says that the call has returned.
func (c Call) End() {
	if c.underWay != nil {
		c.underWay.Add(-1)
	}
}

// Look says whether a call has been under way for too long. One goroutine calls it, at the given interval.
// Time is counted in looks, so that a pause of this process isn't blamed on the disk.
func (d *Disk) Look(interval time.Duration) (hung bool) {
	c := &d.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.underWay[(c.batch.Load()+1)%2].Load() == 0 {
		c.batch.Add(1)
		c.late = 0
	}
	c.late += interval
	hung = c.late > hungAfter
	if c.hung.Store(hung); hung && c.giveUp != nil {
		close(c.giveUp)
		c.giveUp = nil
	}
	return hung
}

// Hung says whether the disk has stopped answering. Nothing fits on such a disk.
func (d *Disk) Hung() bool { return d != nil && d.calls.hung.Load() }

// Await makes a call, but returns [ErrHung] once a look finds the disk hung. The call then goes on in the background.
// It isn't watched itself, since a sound disk may take long to write or free a large file.
func (d *Disk) Await(call func() error) error {
	if d == nil {
		return call()
	}
	hung, done := d.calls.whenHung(), make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-hung:
		return ErrHung
	}
}

// AwaitRead is Await for a small read, which is watched: it may be the only call that hangs, as over a bad sector.
func (d *Disk) AwaitRead(read func() error) error {
	return d.Await(func() error {
		defer d.Begin().End()
		if err := fault.Disk(fault.Read); err != nil {
			return err
		}
		return read()
	})
}

// WatchWrite makes a small write of pages, which may be the only call that hangs. The caller has
// already waited for any slow call to the same file, since that wait is no sign of a hang.
func (d *Disk) WatchWrite(file io.WriterAt, data []byte, offset int64) error {
	defer d.Begin().End()
	if err := fault.Disk(fault.WritePages); err != nil {
		return err
	}
	_, err := file.WriteAt(data, offset)
	return err
}

func (c *calls) whenHung() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.giveUp == nil {
		c.giveUp = make(chan struct{})
	}
	return c.giveUp
}
