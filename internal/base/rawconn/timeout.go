//go:build linux

package rawconn

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// BreakAfter has the kernel break a connection whose data or keep-alives go unacknowledged for so long. It also
// counts the time for which the other side has no room. 0 is the kernel's own limit.
func BreakAfter(socket syscall.Conn, limit time.Duration) {
	// These fail only if the connection has closed.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		})
	}
}
