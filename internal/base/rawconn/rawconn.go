//go:build linux

// Package rawconn reads and writes sockets without telling Go's scheduler.
//
// The scheduler takes any system call of over 20 µs for one that blocks, and wakes another thread
// to take its place. A send often takes that long, yet Go's sockets never block, so on a busy
// worker those handovers are only a cost.
package rawconn

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCall bounds one call's bytes, since the garbage collector can't stop a thread that is in one.
const maxCall = 64 << 10

// Wrap returns a connection that behaves as c does. c is a socket, or is returned as it is.
func Wrap(c net.Conn) net.Conn {
	tcp, ok := c.(syscall.Conn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	return &conn{c, raw, newHalf("read", unix.SYS_RECVFROM, raw.Read), newHalf("write", unix.SYS_SENDTO, raw.Write)}
}

type conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out *half
}

// SyscallConn implements [syscall.Conn].
func (c *conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

func (c *conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, err := c.in.transfer(b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *conn) Write(b []byte) (written int, err error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	for written < len(b) && err == nil {
		var n int
		n, err = c.out.transfer(b[written:])
		written += n
	}
	return written, err
}

// A half is one direction of a connection.
type half struct {
	op    string
	await func(try func(fd uintptr) (done bool)) error // calls try whenever the socket may be ready
	try   func(fd uintptr) (done bool)                 // made once, so that a call allocates nothing

	mu    sync.Mutex // for try's argument and results
	bytes []byte
	n     uintptr
	errno syscall.Errno
}

func newHalf(op string, trap uintptr, await func(func(uintptr) bool) error) *half {
	h := &half{op: op, await: await}
	h.try = func(fd uintptr) bool {
		h.n, _, h.errno = unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&h.bytes[0])), uintptr(len(h.bytes)), unix.MSG_NOSIGNAL, 0, 0)
		return h.errno != unix.EAGAIN
	}
	return h
}

// transfer moves the front of b, which isn't empty.
func (h *half) transfer(b []byte) (int, error) {
	h.bytes = b[:min(len(b), maxCall)]
	err := h.await(h.try)
	h.bytes = nil
	switch {
	case err != nil:
		return 0, err
	case h.errno != 0:
		return 0, &net.OpError{Op: h.op, Net: "tcp", Err: os.NewSyscallError(h.op, h.errno)}
	}
	return int(h.n), nil
}
