//go:build linux

package loop

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"paddock/internal/base/parallel"
)

// maxCall bounds one system call's bytes, since the garbage collector can't stop a thread that is in one.
const maxCall = 64 << 10

// ErrEmpty means that a socket with a reader on the loop has nothing more just now. A TLS connection can be read again after it.
var ErrEmpty net.Error = emptyError{}

type emptyError struct{}

func (emptyError) Error() string   { return "the socket has nothing to read yet" }
func (emptyError) Timeout() bool   { return false }
func (emptyError) Temporary() bool { return true }

// A Socket is a connection that the loop watches. It blocks like any other, until
// [Socket.OnReadable] or [Socket.NeverBlock] says otherwise. It must be closed.
type Socket struct {
	local, remote net.Addr

	life sync.RWMutex // read-locked while fd is in use
	fd   int          // negative once it is closed

	in, out direction
	ended   atomic.Bool // the stream has its end or an error, which no further event will announce
	emptyAt uint64      // the count of events before the read that last emptied it; guarded by in.mu

	unsent  []byte // guarded by out.mu
	backlog atomic.Int64
}

// A direction is a socket's reading or its writing.
type direction struct {
	mu       sync.Mutex           // held for a whole call
	task     atomic.Pointer[Task] // hears of events; nil while calls block
	events   atomic.Uint64
	news     chan struct{} // tells a call that blocks to look again
	deadline atomic.Pointer[time.Time]
}

// Adopt takes a connection of package net from Go's poller. It closes c, whether or not it succeeds.
func Adopt(c net.Conn) (*Socket, error) {
	defer c.Close()
	conn, ok := c.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("a %T is no socket", c)
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{local: c.LocalAddr(), remote: c.RemoteAddr()}
	s.in.news, s.out.news = make(chan struct{}, 1), make(chan struct{}, 1)
	s.in.events.Store(1)
	closed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(closed, os.NewSyscallError("dup", err)); err != nil {
		return nil, err
	}
	if err := process().poller.watch(s.fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP, s.hear); err != nil {
		_ = unix.Close(s.fd)
		return nil, err
	}
	return s, nil
}

// OnReadable has read called on the loop: soon, and then whenever more may have come. It should read until it gets
// an error, which is [ErrEmpty] where Read would have blocked. No deadline calls it. With nil, reads block again.
func (s *Socket) OnReadable(read func()) {
	if read == nil {
		s.in.task.Store(nil)
		return
	}
	task := NewTask(read)
	s.in.task.Store(task)
	task.Soon()
}

// ReadAgain has the function of [Socket.OnReadable] called soon, if there is one. It never blocks.
func (s *Socket) ReadAgain() {
	if task := s.in.task.Load(); task != nil {
		task.Soon()
	}
}

// NeverBlock has Write keep what the kernel won't take, for the loop to send. drained is called there once that is gone,
// or can't be sent, which the next Write reports. With nil, writes block again. Nothing may be unsent then.
func (s *Socket) NeverBlock(drained func()) {
	if drained == nil {
		s.out.task.Store(nil)
		return
	}
	s.out.task.Store(NewTask(func() {
		if s.sendUnsent() {
			drained()
		}
	}))
}

// HungUp says whether the other end had closed when the loop last looked, even if there is still something to read.
func (s *Socket) HungUp() bool { return s.ended.Load() }

// Unsent returns how many bytes Write has kept. The caller must bound them.
func (s *Socket) Unsent() int { return int(s.backlog.Load()) }

// Unread returns how many bytes wait in the kernel.
func (s *Socket) Unread() (n int) {
	_ = s.control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // a closed socket has none
	return n
}

func (s *Socket) hear(events uint32, ready []*Task) []*Task {
	const broken = unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLRDHUP|broken) != 0 {
		s.ended.Store(true)
	}
	if events&(unix.EPOLLIN|unix.EPOLLRDHUP|broken) != 0 {
		if task := s.in.hear(); task != nil {
			ready = append(ready, task)
		}
	}
	if events&(unix.EPOLLOUT|broken) != 0 {
		if task := s.out.hear(); task != nil && s.Unsent() > 0 {
			ready = append(ready, task)
		}
	}
	return ready
}

// hear counts an event, and returns the task that it is for, if any.
func (d *direction) hear() *Task {
	d.events.Add(1)
	task := d.task.Load()
	if task == nil {
		d.tell()
	}
	return task
}

func (d *direction) tell() { parallel.Signal(d.news) }

// attempt calls try whenever the socket may be ready, until it is done. The caller holds d.mu.
func (s *Socket) attempt(d *direction, try func(fd uintptr) (done bool)) error {
	for {
		deadline, done := d.deadline.Load(), false
		if deadline != nil && time.Until(*deadline) <= 0 {
			return os.ErrDeadlineExceeded
		}
		if err := s.control(func(fd uintptr) { done = try(fd) }); done || err != nil {
			return err
		}
		if d.task.Load() != nil {
			return ErrEmpty
		}
		var late <-chan time.Time
		if deadline != nil {
			late = time.After(time.Until(*deadline))
		}
		select {
		case <-d.news:
		case <-late:
		}
	}
}

func (s *Socket) control(use func(fd uintptr)) error {
	s.life.RLock()
	defer s.life.RUnlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	use(uintptr(s.fd))
	return nil
}

// transfer moves the front of b, which isn't empty. It doesn't tell Go's scheduler, which would take a slow send for one that blocks.
func (s *Socket) transfer(d *direction, op string, trap uintptr, b []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := s.attempt(d, func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(min(len(b), maxCall)), unix.MSG_NOSIGNAL, 0, 0)
		return errno != unix.EAGAIN
	})
	switch _, empty := err.(emptyError); { //nolint:errorlint // attempt wraps nothing
	case empty:
		return 0, err
	case err == nil && errno == 0:
		return int(n), nil
	case err == nil:
		err = os.NewSyscallError(op, errno)
	}
	return 0, &net.OpError{Op: op, Net: s.local.Network(), Source: s.local, Addr: s.remote, Err: err}
}

func (s *Socket) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	s.in.mu.Lock()
	defer s.in.mu.Unlock()
	events := s.in.events.Load()
	if events == s.emptyAt && !s.ended.Load() && s.in.task.Load() != nil {
		return 0, ErrEmpty
	}
	n, err := s.transfer(&s.in, "read", unix.SYS_RECVFROM, b)
	switch {
	case err != nil:
	case n == 0:
		err = io.EOF
	case n < min(len(b), maxCall):
		s.emptyAt = events
	}
	return n, err
}

func (s *Socket) Write(b []byte) (int, error) {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	if len(s.unsent) > 0 {
		s.keep(append(s.unsent, b...), s.out.events.Load())
		return len(b), nil
	}
	events := s.out.events.Load()
	n, err := s.send(b)
	if err != nil || n == len(b) {
		return n, err
	}
	s.keep(append(s.unsent, b[n:]...), events)
	return len(b), nil
}

// send is short with no error only if writes never block.
func (s *Socket) send(b []byte) (sent int, err error) {
	for sent < len(b) && err == nil {
		var n int
		n, err = s.transfer(&s.out, "write", unix.SYS_SENDTO, b[sent:])
		sent += n
	}
	if _, full := err.(emptyError); full { //nolint:errorlint // transfer doesn't wrap it
		err = nil
	}
	return sent, err
}

// keep notes what is unsent, given the count of events from before the socket was found full.
func (s *Socket) keep(unsent []byte, events uint64) {
	s.unsent = unsent
	s.backlog.Store(int64(len(unsent)))
	if len(unsent) > 0 && s.out.events.Load() != events { // an event found no backlog yet
		s.out.task.Load().Soon()
	}
}

func (s *Socket) sendUnsent() (drained bool) {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	events := s.out.events.Load()
	n, err := s.send(s.unsent)
	rest := s.unsent[n:]
	if err != nil || len(rest) == 0 {
		rest = nil
	}
	s.keep(rest, events)
	return rest == nil
}

// Close drops what is unsent. A reader on the loop is called once more, and finds [net.ErrClosed].
func (s *Socket) Close() error {
	s.life.Lock()
	fd := s.fd
	s.fd = -1
	s.life.Unlock()
	if fd < 0 {
		return net.ErrClosed
	}
	process().poller.unwatch(fd)
	s.ended.Store(true)
	s.out.tell()
	if task := s.in.hear(); task != nil {
		task.Soon()
	}
	return os.NewSyscallError("close", unix.Close(fd))
}

// LocalAddr implements [net.Conn].
func (s *Socket) LocalAddr() net.Addr { return s.local }

// RemoteAddr implements [net.Conn].
func (s *Socket) RemoteAddr() net.Addr { return s.remote }

// SetDeadline implements [net.Conn].
func (s *Socket) SetDeadline(t time.Time) error {
	return cmp.Or(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline implements [net.Conn].
func (s *Socket) SetReadDeadline(t time.Time) error { s.in.setDeadline(t); return nil }

// SetWriteDeadline implements [net.Conn].
func (s *Socket) SetWriteDeadline(t time.Time) error { s.out.setDeadline(t); return nil }

func (d *direction) setDeadline(t time.Time) {
	if t.IsZero() {
		d.deadline.Store(nil)
	} else {
		d.deadline.Store(&t)
	}
	d.tell()
}

// SyscallConn implements [syscall.Conn].
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return rawSocket{s}, nil }

type rawSocket struct{ s *Socket }

func (r rawSocket) Control(use func(fd uintptr)) error    { return r.s.control(use) }
func (r rawSocket) Read(try func(fd uintptr) bool) error  { return r.attempt(&r.s.in, try) }
func (r rawSocket) Write(try func(fd uintptr) bool) error { return r.attempt(&r.s.out, try) }

func (r rawSocket) attempt(d *direction, try func(fd uintptr) bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return r.s.attempt(d, try)
}
