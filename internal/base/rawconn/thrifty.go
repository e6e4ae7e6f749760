//go:build linux

package rawconn

import (
	"net"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxRun is how many bytes may pass before the socket is emptied. The sender of more may be waiting for
	// an acknowledgement.
	maxRun = 12 << 10
	// maxHeld is the most memory that a kept byte may hold on to while its reader waits. It holds every buffer
	// that the kernel has merged with its own, and they count against the window.
	maxHeld = 32 << 10
	// maxUnacknowledged is in segments. Many more would use up the sender's congestion window.
	maxUnacknowledged = 2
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
	busy bool

	mu      sync.Mutex // not the reading half's, which a read holds while it waits
	kept    uintptr    // bytes at the front of the socket that were read already: 0 or 1
	run     uintptr    // bytes read since the socket was last found empty
	fresh   bool       // bytes were read since the last call of Relax
	skipped [1]byte
	parts   [2]unix.Iovec

	sent, received, acknowledged uint32 // segments, as of the last call of mayWait
}

// Relax empties a thrifty connection's socket, if nothing was read since the last call. Calling it now and
// then ensures that no kernel's way of counting buffers lets a kept byte hold up the sender for long.
func Relax(c net.Conn) {
	t, ok := c.(*thrifty)
	if !ok {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kept > 0 && !t.fresh {
		_ = t.raw.Control(t.release) // which fails only if the socket is closed
	}
	t.fresh = false
}

// SetBusy says whether a thrifty connection should read as any other does. One that is read thousands of times a
// second spends more on the further system calls than it saves. It is for the connection's reader.
func SetBusy(c net.Conn, busy bool) {
	if t, ok := c.(*thrifty); ok && t.busy != busy {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.busy = busy
		_ = t.raw.Control(t.release) // which fails only if the socket is closed
	}
}

func (t *thrifty) Read(b []byte) (int, error) {
	if t.busy {
		return t.Conn.Read(b)
	}
	return t.conn.Read(b)
}

// read is the reading half's try.
func (t *thrifty) read(fd uintptr) (done bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.in
	for {
		h.n, h.errno = t.peek(fd, t.kept)
		switch {
		case h.errno != 0 || h.n == 0:
			t.run = 0
			return h.errno != unix.EAGAIN
		case h.n > t.kept:
			peeked := h.n
			h.n -= t.kept
			t.run, t.kept, t.fresh = t.run+h.n, 0, true
			if t.run <= maxRun {
				t.kept = 1
			}
			h.errno = discard(fd, peeked-t.kept)
			return true
		case t.mayWait(fd):
			return false
		}
		t.release(fd)
	}
}

// mayWait says whether the reader can wait with its byte kept, and neither miss the stream's end nor hold up the sender.
func (t *thrifty) mayWait(fd uintptr) bool {
	var info unix.TCPInfo
	var memory struct{ used, limit uint32 }
	if !getOption(fd, unix.IPPROTO_TCP, unix.TCP_INFO, &info) || !getOption(fd, unix.SOL_SOCKET, unix.SO_MEMINFO, &memory) {
		return false
	}
	if info.Segs_out != t.sent { // which acknowledged at least what had come by the last look
		t.sent, t.acknowledged = info.Segs_out, t.received
	}
	t.received = info.Data_segs_in
	return info.State == unix.BPF_TCP_ESTABLISHED && t.received-t.acknowledged <= maxUnacknowledged && memory.used <= min(memory.limit/8, maxHeld)
}

func getOption[T any](fd, level, name uintptr, value *T) (ok bool) {
	size := uint32(unsafe.Sizeof(*value))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, level, name, uintptr(unsafe.Pointer(value)), uintptr(unsafe.Pointer(&size)), 0)
	return errno == 0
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

// Close empties the socket first, or the kernel would reset the connection and drop what it has yet to send.
func (t *thrifty) Close() error {
	_ = t.SetReadDeadline(time.Unix(1, 0)) // ends a read that waits; it fails only if the socket is closed
	t.in.mu.Lock()
	defer t.in.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.raw.Control(t.release)
	return t.conn.Close()
}

func (t *thrifty) Write(b []byte) (int, error) { return t.Conn.Write(b) }
