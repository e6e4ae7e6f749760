package httpconn

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/pulse"
	"paddock/internal/base/rawconn"
)

const hangUpPoll = 500 * time.Millisecond

// A listener's connections are *conn.
type listener struct {
	net.Listener
	tls  *tls.Config // or nil
	idle time.Duration
	open sync.Map // *conn → *suspect
}

// A suspect is what the listener knows of a connection whose client may hang up.
type suspect struct {
	socket syscall.RawConn
	reads  uint64 // at the last look
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: rawconn.Wrap(socket), from: l, patience: l.idle}
	if l.tls != nil {
		c.Conn = tls.Server(c.Conn, l.tls)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		l.open.Store(c, &suspect{socket: raw})
	}
	return c, nil
}

// watch ends the contexts of connections whose clients have hung up. It asks the kernel only about
// those that nobody has read since the last look, which have a slow request.
func (l *listener) watch(ctx context.Context) {
	for range pulse.Every(ctx, hangUpPoll) {
		for key, value := range l.open.Range {
			c, s := key.(*conn), value.(*suspect)
			if reads := c.reads.Load(); reads != s.reads {
				s.reads = reads
			} else if reads%2 == 0 && s.hungUp() {
				c.cancel()
			}
		}
	}
}

func (s *suspect) hungUp() bool {
	events := 0
	err := s.socket.Control(func(fd uintptr) { events, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) })
	return err != nil || events > 0
}
