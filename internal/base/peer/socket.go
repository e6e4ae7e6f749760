package peer

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/rawconn"
)

// tuneSocket suits a connection to thin traffic with bursts, on a network that may be cut.
//
// The kernel breaks it if data goes unacknowledged for three seconds. Left alone, it would retry
// ever more rarely, and be slow to notice that a network has healed.
func tuneSocket(_, _ string, socket syscall.RawConn) error {
	var err error
	controlErr := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 3000)
	})
	return cmp.Or(controlErr, err, rawconn.Unpace(socket))
}

// probeWhileQuiet has the kernel find out whether the other end's socket still exists, until stop is called.
// A dialler that waits in a handshake sends nothing else that would show it. A busy or paused peer's kernel answers.
func probeWhileQuiet(conn net.Conn) (stop func()) {
	tcp := conn.(*net.TCPConn)
	// Neither fails unless the connection has closed.
	_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second})
	return func() { _ = tcp.SetKeepAlive(false) }
}

// expectReply has the kernel leave the acknowledgement of the peer's next call to its reply. It stops
// doing so whenever a connection falls quiet, and in a large fleet most calls come on quiet ones.
func expectReply(conn net.Conn) {
	socket, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	// Neither fails unless the connection has closed.
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
}

// socketTraffic returns the kernel's counts for one connection.
func socketTraffic(conn net.Conn) (Traffic, error) {
	socket, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return Traffic{}, err
	}
	var info *unix.TCPInfo
	controlErr := socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err := cmp.Or(controlErr, err); err != nil {
		return Traffic{}, err
	}
	lost := info.Total_retrans - info.Dsack_dups // a packet that arrived twice was only late
	return Traffic{Bytes: info.Bytes_acked + info.Bytes_received, Packets: uint64(info.Data_segs_out), Lost: int64(lost)}, nil
}
