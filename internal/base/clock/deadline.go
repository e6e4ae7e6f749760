package clock

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/fault"
)

// Uptime returns the time since the machine booted. Unlike Go's monotonic clock, it counts the time for which the machine was suspended.
func Uptime() time.Duration { return fault.Elapsed(bootTime) }

func bootTime() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &t); err != nil {
		panic(err) // every Linux that Go runs on has this clock
	}
	return time.Duration(t.Nano())
}

// A Deadline is an [Uptime] that is cheap to compare with the present. The zero value has passed. It is safe for concurrent use.
type Deadline struct {
	// To read the uptime takes a system call. So until this moment, by both the monotonic and the wall clock, it isn't read again.
	// The wall clock sees a suspension, and the monotonic one can't be set back.
	ahead atomic.Pointer[time.Time]

	mu     sync.Mutex
	at     time.Duration
	closed bool
}

// Ahead says whether the deadline is still to come.
func (d *Deadline) Ahead() bool {
	now := time.Now()
	if until := d.ahead.Load(); until != nil && now.Before(*until) && now.UnixNano() < until.UnixNano() {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	left := d.at - Uptime()
	if left > 0 {
		d.ahead.Store(new(now.Add(min(left, time.Second))))
	}
	return left > 0
}

// Left returns the time until the deadline, which is negative once that has passed.
func (d *Deadline) Left() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.at - Uptime()
}

// Extend moves the deadline to an uptime, if that is later.
func (d *Deadline) Extend(to time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.closed {
		d.at = max(d.at, to)
	}
}

// Close makes the deadline pass for good.
func (d *Deadline) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.at, d.closed = 0, true
	d.ahead.Store(nil)
}
