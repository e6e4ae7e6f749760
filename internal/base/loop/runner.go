package loop

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// linger is for how long a busy loop's runner keeps its thread with nothing to do.
const linger = 3 * time.Millisecond

// Operations on a futex that is private to the process.
const futexWait, futexWake = 128, 129

// A runner is a goroutine that works for the loop.
//
// A busy loop calls a helper hundreds of times a second. Through Go's scheduler each call wakes threads about four
// times: to look for the goroutine, to steal it, and to relieve the thread that did. So one that lingers waits in the kernel.
type runner struct {
	calls     chan struct{}
	lingering atomic.Uint32 // a futex; set under the loop's mutex
	stintEnd  time.Duration
}

func newRunner() *runner { return &runner{calls: make(chan struct{}, 1)} }

// call ends the runner's wait.
func (r *runner) call() {
	r.calls <- struct{}{}
	if r.lingering.Swap(0) != 0 {
		_, _, _ = syscall.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&r.lingering)), futexWake, 1) // it fails only for other arguments
	}
}

func (r *runner) lingers() bool { return r.lingering.Load() != 0 }

func (r *runner) awaitCall() {
	if r.lingers() {
		timeout := unix.NsecToTimespec(int64(linger))
		_, _, _ = syscall.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&r.lingering)), futexWait, 1, uintptr(unsafe.Pointer(&timeout)), 0, 0) // however it ends, the channel decides
		r.lingering.Store(0)
	}
	select {
	case <-r.calls:
	default:
		<-r.calls
		r.beginStint()
	}
}

// beginStint follows a time in which other goroutines could have the thread.
func (r *runner) beginStint() { r.stintEnd = clock() + stint }
