//go:build linux

package loop

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// lingerMillis is less than the 10 ms after which Go would give the thread's place away.
const lingerMillis = 5

// A poller is the loop's epoll set.
//
// A busy loop waits for it in the kernel, and so keeps its thread and that thread's caches. A quiet one waits through
// Go's poller, which lets the runtime's monitor sleep. The set reaches that poller through a relay, which is cut while
// the loop is busy, or each packet would wake the thread that waits there.
type poller struct {
	set, relay int
	relayed    syscall.RawConn
	bell       int // an eventfd in the set. Each write is an event, so nobody reads it

	mu       sync.RWMutex
	watchers map[int32]watcher
}

// A watcher hears of a file's events, and appends the tasks that they call for.
type watcher func(events uint32, ready []*Task) []*Task

type batch struct {
	events [128]unix.EpollEvent
	ready  []*Task
	rang   bool // the bell
}

// must is for the few descriptors that the loop takes at its start. Go's own poller ends the process likewise.
func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Errorf("starting the event loop: %w", err))
	}
	return value
}

func newPoller() *poller {
	p := &poller{
		set: must(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), relay: must(unix.EpollCreate1(unix.EPOLL_CLOEXEC)),
		bell: must(unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)), watchers: map[int32]watcher{},
	}
	must(0, p.watch(p.bell, unix.EPOLLIN, nil))
	must(0, unix.EpollCtl(p.relay, unix.EPOLL_CTL_ADD, p.set, new(unix.EpollEvent)))
	must(0, unix.SetNonblock(p.relay, true))
	p.relayed = must(os.NewFile(uintptr(p.relay), "loop").SyscallConn())
	return p
}

// Watch has do called on the loop after each time that a file, such as an eventfd, is made readable. The file must stay open until stop is called.
func Watch(fd int, do func()) (stop func(), _ error) {
	p, task := process().poller, NewTask(do)
	return func() { p.unwatch(fd) }, p.watch(fd, unix.EPOLLIN, func(_ uint32, ready []*Task) []*Task { return append(ready, task) })
}

func (p *poller) watch(fd int, events uint32, w watcher) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := unix.EpollCtl(p.set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)}); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.watchers[int32(fd)] = w
	return nil
}

func (p *poller) unwatch(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = unix.EpollCtl(p.set, unix.EPOLL_CTL_DEL, fd, nil) // it fails only for a file that isn't watched
	delete(p.watchers, int32(fd))
}

// ring wakes one runner that waits.
func (p *poller) ring() {
	one := uint64(1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(p.bell), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one)) // its count never fills
}

// poll fills the batch, and says whether there was any event.
func (p *poller) poll(b *batch, millis int) bool {
	var n int
	if millis == 0 {
		count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.set), uintptr(unsafe.Pointer(&b.events)), uintptr(len(b.events)), 0, 0, 0)
		n = int(count)
	} else {
		n, _ = unix.EpollWait(p.set, b.events[:], millis) // only a signal makes it fail
	}
	clear(b.ready)
	if b.ready, b.rang = b.ready[:0], false; n <= 0 {
		return n != 0
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, e := range b.events[:n] {
		if w := p.watchers[e.Fd]; w != nil {
			b.ready = w(e.Events, b.ready)
		}
		b.rang = b.rang || int(e.Fd) == p.bell
	}
	return true
}

// park waits for an event through Go's poller, which needs the relay. It says whether the goroutine had to park, and calls rest before that.
func (p *poller) park(b *batch, rest func()) (parked bool) {
	_ = p.relayed.Read(func(uintptr) (done bool) { // the file is never closed, and has no deadline
		if done = p.poll(b, 0); !done && !parked {
			parked = true
			rest()
		}
		return done
	})
	return parked
}

func (p *poller) setRelay(on bool) {
	var event unix.EpollEvent
	if on {
		event.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(p.relay, unix.EPOLL_CTL_MOD, p.set, &event) // it fails only for other arguments
}
