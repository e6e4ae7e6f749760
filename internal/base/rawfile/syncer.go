package rawfile

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"paddock/internal/base/threads"
)

// linger is how long a Syncer keeps its thread with nothing to do.
const linger = 100 * time.Millisecond

// The runtime keeps these two open to other packages. They are how package syscall brackets a call.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// A Syncer writes and fsyncs on a thread of its own, while its caller waits as it would for a socket.
// To Go's scheduler, all that the thread does is one long system call. So a disk that stalls holds up
// none of Go's threads, and one that doesn't wakes none. It serves one caller at a time.
type Syncer struct {
	requests int      // an eventfd that the thread waits for
	replies  *os.File // an eventfd that gives 1 + the outcome's errno
	replyFD  uintptr
	await    func(ready func(fd uintptr) bool) error
	collect  func(fd uintptr) bool // made once, so that a call allocates nothing
	reply    uint64

	// The job is the thread's from the request until the reply.
	fd   uintptr
	data []byte
	at   int64
	used time.Duration // of the CPU, since the job before

	mu      sync.Mutex
	pending bool // a caller waits
	running bool
	thread  sync.WaitGroup
}

// NewSyncer returns a Syncer, which must be closed.
func NewSyncer() (*Syncer, error) {
	requests, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	replies, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(requests))
	}
	s := &Syncer{requests: requests, replies: os.NewFile(uintptr(replies), "replies"), replyFD: uintptr(replies)}
	raw, err := s.replies.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.await = raw.Read
	s.collect = func(fd uintptr) bool { return event(unix.SYS_READ, fd, &s.reply) }
	return s, nil
}

// WriteAndSync is f.WriteAt and then fdatasync. f must not be closed meanwhile.
func (s *Syncer) WriteAndSync(f *os.File, data []byte, at int64) error {
	s.fd, s.data, s.at = f.Fd(), data, at
	s.setPending(true)
	defer s.setPending(false)
	one := uint64(1)
	event(unix.SYS_WRITE, uintptr(s.requests), &one)
	if err := s.await(s.collect); err != nil {
		return err
	}
	runtime.KeepAlive(f)
	s.data = nil
	threads.Discount(s.used)
	if s.reply != 1 {
		return &os.PathError{Op: "write and sync", Path: f.Name(), Err: syscall.Errno(s.reply - 1)}
	}
	return nil
}

// Close waits for the thread to end.
func (s *Syncer) Close() error {
	s.thread.Wait()
	return errors.Join(unix.Close(s.requests), s.replies.Close())
}

func (s *Syncer) setPending(pending bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending = pending
	if pending && !s.running {
		s.running = true
		s.thread.Go(s.run)
	}
}

func (s *Syncer) run() {
	for running := true; running; {
		s.serve()
		s.mu.Lock()
		running, s.running = s.pending, s.pending
		s.mu.Unlock()
	}
}

// serve does jobs until none has come for a while. Between its first call and its last the runtime
// doesn't know that Go code runs. So that code must not allocate, store a pointer, grow its stack or panic.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (s *Syncer) serve() {
	entersyscallblock()
	for before := threadTime(); s.awaitRequest(); {
		reply := 1 + uint64(s.work())
		now := threadTime()
		s.used, before = now-before, now
		event(unix.SYS_WRITE, s.replyFD, &reply)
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
func threadTime() time.Duration {
	var t unix.Timespec
	_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0, 0, 0, 0)
	return time.Duration(t.Sec*1e9 + t.Nsec)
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
