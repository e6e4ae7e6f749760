package rawconn

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A byte that stays in a socket keeps all the buffers that came with it, and they count against the window.
// So the socket is emptied once maxRun bytes have passed, which is far less than the smallest window.
const (
	maxRun   = 16 << 10
	readCost = 256 // in bytes, for a small segment's buffer
)

// WrapThrifty is [Wrap] for small messages that go both ways, and saves most of their bare acknowledgements.
//
// Linux sends one at once when a read empties the socket of a second small segment, although a reply
// would soon have carried it. So the last byte of a read stays in the socket until the next read.
// A process that dies therefore resets its connection, where it would have closed it. journal/packets.md
// has the counts.
func WrapThrifty(c net.Conn) net.Conn {
	plain, ok := Wrap(c).(*conn)
	if !ok {
		return c
	}
	t := &thrifty{conn: plain}
	plain.in.try = t.read
	return t
}

type thrifty struct {
	*conn

	// Guarded by the reading half's mutex.
	kept    uintptr // bytes at the front of the socket that were read already: 0 or 1
	run     uintptr // bytes read since it was last emptied
	skipped [1]byte
	parts   [2]unix.Iovec
}

// read is the reading half's try.
func (t *thrifty) read(fd uintptr) (done bool) {
	h, kept := t.in, t.kept
	h.n, h.errno = t.peek(fd, kept)
	if h.errno != 0 || h.n == 0 {
		return h.errno != unix.EAGAIN
	}
	if h.n == kept { // nothing new, but the kept byte would hide the stream's end
		if !ended(fd) {
			return false
		}
		t.release(fd)
		return t.read(fd)
	}
	peeked := h.n
	t.run, t.kept = t.run+max(peeked, readCost), 0
	switch drained := peeked-kept < uintptr(len(h.bytes)); {
	case t.run <= maxRun:
		t.kept = 1
	case drained:
		t.run = 0
	}
	h.n, h.errno = peeked-kept, discard(fd, peeked-t.kept)
	return true
}

// peek copies what follows the kept bytes, and returns a count that includes them.
func (t *thrifty) peek(fd, kept uintptr) (uintptr, syscall.Errno) {
	t.parts[0].Base, t.parts[1].Base = &t.skipped[0], &t.in.bytes[0]
	t.parts[0].SetLen(int(kept))
	t.parts[1].SetLen(len(t.in.bytes))
	message := unix.Msghdr{Iov: &t.parts[0], Iovlen: 2}
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), unix.MSG_PEEK)
	t.parts[1].Base = nil
	return n, errno
}

// discard drops bytes that were peeked at.
func discard(fd, n uintptr) syscall.Errno {
	for n > 0 {
		dropped, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, 0, n, unix.MSG_TRUNC, 0, 0)
		if errno != 0 {
			return errno
		}
		if dropped == 0 {
			return unix.ECONNRESET
		}
		n -= dropped
	}
	return 0
}

func (t *thrifty) release(fd uintptr) {
	_ = discard(fd, t.kept) // the next call on the socket fails likewise
	t.kept = 0
}

// ended says whether the other end has closed or reset the connection.
func ended(fd uintptr) bool {
	poll, now := unix.PollFd{Fd: int32(fd), Events: unix.POLLRDHUP}, unix.Timespec{}
	for {
		ready, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
		if errno != unix.EINTR {
			return errno != 0 || ready > 0
		}
	}
}

// Close empties the socket first, or the kernel would reset the connection and drop what it has yet to send.
func (t *thrifty) Close() error {
	_ = t.SetReadDeadline(time.Unix(1, 0)) // ends a read that waits; it fails only if the socket is closed
	t.in.mu.Lock()
	defer t.in.mu.Unlock()
	_ = t.raw.Control(t.release)
	return t.conn.Close()
}
