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

const (
	hangUpPoll = 500 * time.Millisecond
	// An unused connection may have to make way for another after this part of its idle time: 3 s by default.
	idleParts = 100
	// maxUnsent is how much the kernel takes for a client beyond what is on its way. With the usual megabytes, a proxy
	// would read a slow client's answer in bursts, minutes apart, and the worker would see it stand still.
	maxUnsent = 128 << 10
)

// A listener's connections are *conn.
type listener struct {
	net.Listener
	tls  *tls.Config // or nil
	open sync.Map    // *conn → *suspect

	idle, stall time.Duration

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
	reads uint64        // at the last look
	quiet time.Duration // for how long that hasn't changed
	taken uint64        // bytes that the client had acknowledged, at the last look during a write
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
	c.socket, _ = socket.(syscall.Conn).SyscallConn() // it fails only for a socket that was never opened
	_ = c.socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	l.open.Store(c, new(suspect))
	return c, nil
}

// watch ends the contexts of connections whose clients have hung up. It asks the kernel only about
// those that nobody has read since the last look, which have a slow request. It also gives more time to writes that get on.
func (l *listener) watch(ctx context.Context) {
	for range pulse.Every(ctx, hangUpPoll) {
		for key, value := range l.open.Range {
			c, s := key.(*conn), value.(*suspect)
			if c.writing.Load() && c.hasTakenMore(&s.taken) {
				_ = c.SetWriteDeadline(time.Now().Add(l.stall))
			}
			if reads := c.reads.Load(); reads != s.reads {
				s.reads, s.quiet = reads, 0
				continue
			}
			s.quiet += hangUpPoll
			if s.reads%2 == 0 && c.HungUp() {
				c.cancel()
			}
		}
		if len(l.places) == cap(l.places) {
			l.freePlaces()
		}
	}
}

// freePlaces ends connections in the order of what that costs their clients.
func (l *listener) freePlaces() {
	needed := (cap(l.places) + 7) / 8
	each := func(frees func(c *conn, s *suspect, awaited bool) bool) {
		for key, value := range l.open.Range {
			if s := value.(*suspect); frees(key.(*conn), s, s.reads%2 == 1 && s.quiet > 0) {
				needed--
			}
		}
	}
	// A body that has stopped coming gets a clear refusal.
	each(func(c *conn, _ *suspect, awaited bool) bool {
		return awaited && c.unread.Load() && c.evict()
	})
	// A client that sends just as its idle connection closes can't know that nothing ran.
	each(func(c *conn, s *suspect, awaited bool) bool {
		return needed > 0 && awaited && s.quiet >= l.idle/idleParts && !c.handling.Load() && c.evict()
	})
	// All are busy, so they take turns with those that wait.
	each(func(c *conn, _ *suspect, _ bool) bool { return needed > 0 && !c.leaving.Swap(true) })
}

// evict makes the read under way find the end, unless the socket is closed already.
func (c *conn) evict() bool {
	c.leaving.Store(true)
	return c.socket.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) }) == nil
}

// hasTakenMore asks the kernel, since one write may be long, and is woken only now and then.
func (c *conn) hasTakenMore(taken *uint64) (more bool) {
	_ = c.socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			more, *taken = info.Bytes_acked != *taken, info.Bytes_acked
		}
	})
	return more
}

// HungUp asks the kernel, which knows even while requests that came before the end are unread.
func (c *conn) HungUp() bool {
	events := 0
	err := c.socket.Control(func(fd uintptr) { events, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) })
	return err != nil || events > 0
}
