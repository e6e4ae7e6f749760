package admit

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// longSlice tells the kernel that a thread is in no hurry. From Linux 6.12, any thread with a shorter
// slice takes its core on waking. Unlike a lower priority, that can be undone without privileges.
const longSlice = 100 * time.Millisecond

// giveWay ties the goroutine to its thread, and has the kernel prefer threads that have just woken.
// The same goroutine calls undo, and must do so before it switches to or from a coroutine.
func giveWay() (undo func()) {
	runtime.LockOSThread()
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return runtime.UnlockOSThread
	}
	batch := *before
	batch.Policy, batch.Runtime = unix.SCHED_BATCH, uint64(longSlice)
	_ = unix.SchedSetAttr(0, &batch, 0) // without it, short requests only wait a few ms longer
	return func() {
		_ = unix.SchedSetAttr(0, before, 0)
		runtime.UnlockOSThread()
	}
}

// threadTime returns the calling thread, and the processor time that it has used.
func threadTime() (thread int, used time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // it fails only for an unknown clock
	return unix.Gettid(), time.Duration(t.Nano())
}
