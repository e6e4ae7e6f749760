package httpconn

import (
	"cmp"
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

	places chan struct{} // has one for each open connection
	closed <-chan struct{}
	close  context.CancelFunc
}

func (l *listener) Close() error {
	l.close()
	return l.Listener.Close()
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
	select {
	case l.places <- struct{}{}: // meanwhile, later ones wait in the kernel
	case <-l.closed:
		return nil, cmp.Or(socket.Close(), net.ErrClosed)
	}
	c := &conn{Conn: rawconn.Wrap(socket), from: l, patience: l.idle}
	if l.tls != nil {
		c.Conn = tls.Server(c.Conn, l.tls)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	raw, _ := socket.(syscall.Conn).SyscallConn() // it fails only for a socket that was never opened
	l.open.Store(c, &suspect{socket: raw})
	return c, nil
}

// watch ends the contexts of connections whose clients have hung up. It asks the kernel only about
// those that nobody has read since the last look, which have a slow request.
// When the places run out, it also frees some, from clients that have sent nothing for that long.
func (l *listener) watch(ctx context.Context) {
	for range pulse.Every(ctx, hangUpPoll) {
		excess := 0
		if len(l.places) == cap(l.places) {
			excess = (cap(l.places) + 1) / 2
		}
		for key, value := range l.open.Range {
			c, s := key.(*conn), value.(*suspect)
			reads := c.reads.Load()
			switch {
			case reads != s.reads:
				s.reads = reads
			case reads%2 == 0 && s.hungUp():
				c.cancel()
			case reads%2 == 1 && excess > 0 && (!c.handling.Load() || c.unread.Load()):
				excess--
				c.evicted.Store(true)
				s.endReading()
			}
		}
	}
}

// endReading makes the read under way find the end.
func (s *suspect) endReading() {
	_ = s.socket.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) }) // or it is closed already
}

func (s *suspect) hungUp() bool {
	events := 0
	err := s.socket.Control(func(fd uintptr) { events, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) })
	return err != nil || events > 0
}
