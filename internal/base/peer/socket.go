package peer

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// tuneSocket suits a connection to thin traffic with bursts, on a network that may be cut.
//
// The kernel breaks it if data goes unacknowledged for three seconds. Left alone, it would retry
// ever more rarely, and be slow to notice that a network has healed.
//
// It uses Reno, which every kernel has. BBR, where that is the default, paces a connection at the
// rate that it has had so far, so one large message on a quiet one holds up the next for seconds.
func tuneSocket(_, _ string, socket syscall.RawConn) error {
	var err error
	controlErr := socket.Control(func(fd uintptr) {
		err = cmp.Or(
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 3000),
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"),
		)
	})
	return cmp.Or(controlErr, err)
}
