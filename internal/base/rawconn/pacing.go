//go:build linux

package rawconn

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// Unpace suits a connection that many requests share. It chooses Reno, which every kernel has. BBR, where that is the default,
// paces a connection at the rate that it has had so far, so one large message on a quiet one holds up the next for seconds.
func Unpace(socket syscall.RawConn) (err error) {
	closed := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
	return cmp.Or(closed, err)
}
