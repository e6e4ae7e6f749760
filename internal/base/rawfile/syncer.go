package rawfile

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// linger is how long a Syncer keeps its thread with nothing to do.
const linger = 100 * time.Millisecond

// The runtime keeps these two open to other packages. They are how package syscall brackets a call.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// A Syncer writes and fsyncs on a thread of its own. To Go's scheduler, all that the thread does is one
// long system call. So a disk that stalls holds up none of Go's threads, and one that doesn't wakes none.
type Syncer struct {
	done      func(error)
	requests  int // an eventfd that the thread waits for
	bell      int // an eventfd that the thread writes after each job. Its watcher hears each write, so nobody reads it
	watch     Watch
	reporting sync.Mutex

	// The job is the thread's from the request until it sets outcome.
	file    *os.File
	fd      uintptr
	data    []byte
	at      int64
	outcome uint64 // 1 + the errno of a job that has yet to be reported

	mu      sync.Mutex
	pending bool // a job has yet to be reported
	running bool
	thread  sync.WaitGroup
}

// A Watch has do called after each write to an eventfd, as loop.Watch does.
type Watch func(fd int, do func()) (stop func(), _ error)

// NewSyncer returns a Syncer, which must be closed. It calls done after each job.
func NewSyncer(watch Watch, done func(error)) (*Syncer, error) {
	requests, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	bell, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(requests))
	}
	return &Syncer{done: done, requests: requests, bell: bell, watch: watch}, nil
}

// Start begins f.WriteAt and then fdatasync, and doesn't wait. Until done is called, f must not be
// closed, nor data changed, nor another job started.
func (s *Syncer) Start(f *os.File, data []byte, at int64) {
	s.mu.Lock()
	s.file, s.fd, s.data, s.at, s.pending = f, f.Fd(), data, at, true
	if !s.running {
		s.running = true
		s.thread.Go(s.run)
	}
	s.mu.Unlock()
	ring(uintptr(s.requests))
}

// Close waits for the thread to end.
func (s *Syncer) Close() error {
	s.thread.Wait()
	return errors.Join(unix.Close(s.requests), unix.Close(s.bell))
}

// run keeps the thread for as long as there are jobs.
func (s *Syncer) run() {
	for running := true; running; {
		stop, err := s.watch(s.bell, s.look)
		if err != nil {
			s.done(err)
			return
		}
		s.serve()
		stop()
		s.look()
		s.mu.Lock()
		running, s.running = s.pending, s.pending
		s.mu.Unlock()
	}
}

// look reports the job, if it has ended.
func (s *Syncer) look() {
	s.reporting.Lock()
	defer s.reporting.Unlock()
	if outcome := atomic.SwapUint64(&s.outcome, 0); outcome != 0 {
		s.report(syscall.Errno(outcome - 1))
	}
}

func (s *Syncer) report(errno syscall.Errno) {
	var err error
	s.mu.Lock()
	if errno != 0 {
		err = &os.PathError{Op: "write and sync", Path: s.file.Name(), Err: errno}
	}
	s.file, s.data, s.pending = nil, nil, false
	s.mu.Unlock()
	s.done(err)
}

// serve does jobs until none has come for a while. Between its first call and its last the runtime
// doesn't know that Go code runs. So that code must not allocate, store a pointer, grow its stack or panic.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (s *Syncer) serve() {
	entersyscallblock()
	for s.awaitRequest() {
		errno := s.work()
		s.outcome = 1 + uint64(errno) // not by package atomic, which calls the race detector; the bell publishes it
		ring(uintptr(s.bell))
	}
	exitsyscall()
}

//go:nosplit
//go:norace
//go:nocheckptr
func (s *Syncer) awaitRequest() bool {
	var count uint64
	poll, timeout := unix.PollFd{Fd: int32(s.requests), Events: unix.POLLIN}, unix.Timespec{Nsec: int64(linger)}
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return event(unix.SYS_READ, uintptr(s.requests), &count)
}

//go:nosplit
//go:norace
//go:nocheckptr
func (s *Syncer) work() syscall.Errno {
	start, size := uintptr(unsafe.Pointer(unsafe.SliceData(s.data))), uintptr(len(s.data))
	for done := uintptr(0); done < size; {
		n, _, errno := syscall.RawSyscall6(unix.SYS_PWRITE64, s.fd, start+done, size-done, uintptr(s.at)+done, 0, 0)
		switch {
		case errno == unix.EINTR:
		case errno != 0:
			return errno
		case n == 0:
			return unix.EIO
		default:
			done += n
		}
	}
	for {
		_, _, errno := syscall.RawSyscall6(unix.SYS_FDATASYNC, s.fd, 0, 0, 0, 0, 0)
		if errno != unix.EINTR {
			return errno
		}
	}
}

//go:nosplit
//go:norace
//go:nocheckptr
func ring(eventfd uintptr) {
	one := uint64(1)
	event(unix.SYS_WRITE, eventfd, &one)
}

// event reads or writes an eventfd. Only a read can fail, when there is nothing to read.
//
//go:nosplit
//go:norace
//go:nocheckptr
func event(trap, fd uintptr, value *uint64) bool {
	_, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(value)), 8, 0, 0, 0)
	return errno == 0
}
