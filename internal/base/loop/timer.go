//go:build linux

package loop

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A kernelTimer is a timerfd. To set one of Go's timers for soon would wake a thread.
type kernelTimer int

func newKernelTimer() (kernelTimer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return kernelTimer(fd), os.NewSyscallError("timerfd_create", err)
}

// set stops the timer if after is 0.
func (t kernelTimer) set(after time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0) // it fails only for other arguments
}

// A Timer calls a function on the loop. It holds a file descriptor, so it is only for short times that are set very often.
type Timer struct {
	timer   kernelTimer
	unwatch func()
}

// NewTimer returns a timer that isn't set, and must be closed.
func NewTimer(do func()) (*Timer, error) {
	timer, err := newKernelTimer()
	if err != nil {
		return nil, err
	}
	unwatch, err := Watch(int(timer), do)
	if err != nil {
		_ = unix.Close(int(timer))
		return nil, err
	}
	return &Timer{timer, unwatch}, nil
}

// Reset has the function called once, after so long.
func (t *Timer) Reset(after time.Duration) { t.timer.set(max(after, 1)) }

// Stop takes a Reset back, unless its time has come.
func (t *Timer) Stop() { t.timer.set(0) }

// Close is the timer's last use.
func (t *Timer) Close() error {
	t.unwatch()
	return unix.Close(int(t.timer))
}

// A job that takes between a third of the patience and all of it is taken for one that is held up.
const (
	usualPatience = 1500 * time.Microsecond
	// sharedPatience is for a loop whose other runners go on meanwhile. To set the timer less often saves 1% of its CPU.
	sharedPatience = 4 * usualPatience
)

// A watchdog barks when no job has started for a while. It wakes no thread until then.
type watchdog struct {
	timer kernelTimer
	due   time.Duration // 0 if it is stopped
}

func newWatchdog(bark func()) *watchdog {
	w := &watchdog{timer: must(newKernelTimer())}
	expiries := must(os.NewFile(uintptr(w.timer), "watchdog").SyscallConn())
	go func() { _ = expiries.Read(func(uintptr) (done bool) { bark(); return false }) }()
	return w
}

// hunger returns what the caller must feed it, if anything. That is too slow to be done under the loop's mutex.
func (w *watchdog) hunger(now time.Duration, runners int) (patience time.Duration) {
	if patience = usualPatience; runners > 1 {
		patience = sharedPatience
	}
	if w.due >= now+patience/3 {
		return 0
	}
	w.due = now + patience
	return patience
}

func (w *watchdog) feed(patience time.Duration) { w.timer.set(patience) }

func (w *watchdog) stop() {
	if w.due != 0 {
		w.due = 0
		w.timer.set(0)
	}
}
