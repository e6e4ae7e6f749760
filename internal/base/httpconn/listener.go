package httpconn

import (
	"cmp"
	"context"
	"crypto/tls"
	"iter"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/duplex"
	"paddock/internal/base/loop"
	"paddock/internal/base/pulse"
	"paddock/internal/base/standstill"
)

const (
	hangUpPoll = 500 * time.Millisecond
	// lodgerPoll is slower, since upgraded connections notice a hang-up themselves, and there may be very many.
	lodgerPoll = 5 * time.Second
	// An unused connection may have to make way for another after this part of its idle time: 3 s by default.
	idleParts = 100
	// maxUnsent is how much the kernel takes for a client beyond what is on its way. With the usual megabytes, a proxy
	// would read a slow client's answer in bursts, minutes apart, and the worker would see it stand still.
	maxUnsent = 128 << 10
)

// A listener's connections are *conn.
type listener struct {
	net.Listener
	tls           *tls.Config // or nil
	server        *Server
	open, lodgers sync.Map // *conn → *suspect; the latter are upgraded

	idle, stall time.Duration

	places    chan struct{} // has one for each open connection
	serving   atomic.Bool   // it may yet accept a connection
	accepting context.Context
	close     context.CancelFunc
	stopState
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
	stuck time.Duration // for how long that hasn't changed, on the loop
}

func (l *listener) accept() (*conn, error) {
	standstill.Await()
	accepted, err := l.Accept()
	if err != nil {
		return nil, err
	}
	if !l.takePlace() {
		return nil, cmp.Or(accepted.Close(), net.ErrClosed)
	}
	socket, err := loop.Adopt(accepted)
	if err != nil {
		<-l.places
		return nil, err
	}
	c := &conn{Conn: socket, socket: socket, from: l, patience: l.idle}
	if l.tls != nil {
		c.Conn = tls.Server(c.Conn, l.tls)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.raw, _ = socket.SyscallConn() // it never fails
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	l.open.Store(c, new(suspect))
	return c, nil
}

// takePlace waits for one, unless the listener is closed. Meanwhile, later connections wait in the kernel.
func (l *listener) takePlace() bool {
	var closed <-chan struct{}
	if len(l.places) == cap(l.places) {
		closed = l.accepting.Done()
	}
	select {
	case l.places <- struct{}{}:
		return true
	case <-closed:
		return false
	}
}

// lodge notes that a connection has been upgraded.
func (l *listener) lodge(c *conn) {
	l.lodgers.Store(c, new(suspect))
	l.open.Delete(c)
}

func (l *listener) forget(c *conn) {
	_, open := l.open.LoadAndDelete(c)
	if _, lodged := l.lodgers.LoadAndDelete(c); open || lodged {
		<-l.places
	}
}

func suspects(conns *sync.Map) iter.Seq2[*conn, *suspect] {
	return func(yield func(*conn, *suspect) bool) {
		conns.Range(func(c, s any) bool { return yield(c.(*conn), s.(*suspect)) })
	}
}

// watch keeps the time for all connections, until the listener is closed and has none.
func (l *listener) watch() {
	var unseen time.Duration // since the last look at the lodgers
	for range pulse.Every(context.Background(), hangUpPoll) {
		if !l.serving.Load() && len(l.places) == 0 {
			return
		}
		for c, s := range suspects(&l.open) {
			l.lookAt(c, s)
		}
		full := len(l.places) == cap(l.places)
		if unseen += hangUpPoll; full || unseen >= min(lodgerPoll, l.idle/4, l.stall/4) {
			l.lookAtLodgers(unseen, full)
			unseen = 0
		}
		if full {
			l.freePlaces()
		}
	}
}

// lookAt ends the context of a connection whose client has hung up. It asks the kernel only about one that nobody has read
// since the last look, which has a slow request. It also gives more time to a write that gets on.
func (l *listener) lookAt(c *conn, s *suspect) {
	if c.writing.Load() && c.hasTakenMore(&s.taken) {
		_ = c.SetWriteDeadline(time.Now().Add(l.stall))
	}
	c.checkLink()
	t := c.onLoop.Load()
	if t != nil {
		l.checkStall(c, s, t, hangUpPoll)
	}
	switch s.note(c.reads.Load(), hangUpPoll); {
	case s.quiet == 0:
	case s.reads%2 == 0:
		if c.HungUp() {
			c.cancel()
		}
	case t == nil: // its read has a deadline
	case !c.between.Load():
		t.guest.Leave(duplex.Idle)
	case s.quiet >= l.idle:
		c.evict()
	}
}

func (s *suspect) note(reads uint64, passed time.Duration) {
	if s.quiet += passed; reads != s.reads {
		s.reads, s.quiet = reads, 0
	}
}

// checkStall cuts off a client on the loop that takes nothing. Its guest first has as long again to tell it why.
func (l *listener) checkStall(c *conn, s *suspect, t *tenancy, passed time.Duration) {
	switch s.stuck += passed; {
	case c.socket.Unsent() == 0 || c.hasTakenMore(&s.taken):
		s.stuck = 0
	case s.stuck >= 2*l.stall:
		t.Close(context.DeadlineExceeded)
	case s.stuck >= l.stall:
		t.guest.Leave(duplex.Stalled)
	}
}

func (l *listener) lookAtLodgers(passed time.Duration, full bool) {
	needed := (cap(l.places) + 7) / 8
	for c, s := range suspects(&l.lodgers) {
		t := c.onLoop.Load()
		if t == nil {
			continue
		}
		l.checkStall(c, s, t, passed)
		switch s.note(t.Arrivals(), passed); {
		case full && needed > 0 && s.quiet >= l.idle/idleParts:
			needed, s.quiet = needed-1, 0 // if it stays, others are asked next
			t.guest.Leave(duplex.Full)
		case s.quiet >= l.idle:
			s.quiet = 0
			t.guest.Leave(duplex.Idle)
		}
	}
}

// freePlaces ends connections in the order of what that costs their clients.
func (l *listener) freePlaces() {
	needed := (cap(l.places) + 7) / 8
	each := func(frees func(c *conn, s *suspect, awaited bool) bool) {
		for c, s := range suspects(&l.open) {
			if frees(c, s, s.reads%2 == 1 && s.quiet > 0) {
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
	return c.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) }) == nil
}

// hasTakenMore asks the kernel, since one write may be long, and is woken only now and then.
func (c *conn) hasTakenMore(taken *uint64) (more bool) {
	if info := c.tcpInfo(); info != nil {
		more, *taken = info.Bytes_acked != *taken, info.Bytes_acked
	}
	return more
}

// HungUp asks the kernel, which knows even while requests that came before the end are unread.
func (c *conn) HungUp() bool {
	events := 0
	err := c.raw.Control(func(fd uintptr) { events, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) })
	return err != nil || events > 0
}
