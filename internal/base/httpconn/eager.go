package httpconn

import (
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"paddock/internal/base/rawconn"
	"paddock/internal/base/timing"
)

// A link is what becomes of a connection whose answer doesn't get through.
type link struct {
	mu        sync.Mutex
	breaks    bool // the kernel has the limit [timing.DeadLink]
	unhurried bool
}

// Eager says that the request's client reads its answers at once, and asks again if its connection breaks. So that is
// broken if an answer doesn't get through, which the client couldn't tell from slow SQL.
func Eager(x *fasthttp.RequestCtx) { connOf(x).setEager(true) }

// Unhurried is [Eager] for a client that may rightly leave its answer unread for long.
func Unhurried(x *fasthttp.RequestCtx) {
	l := &connOf(x).link
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unhurried = true
}

func (c *conn) setEager(eager bool) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	c.link.unhurried = false
	c.setBreaks(eager)
}

// checkLink gives an unhurried client the limit only while packets for which it has room are being lost.
// The kernel would also count the time for which it has none.
func (c *conn) checkLink() {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.link.unhurried {
		info := c.tcpInfo()
		c.setBreaks(info != nil && info.Retransmits > 0 && info.Snd_wnd > 0)
	}
}

func (c *conn) setBreaks(breaks bool) {
	if c.link.breaks == breaks {
		return
	}
	var limit time.Duration
	if c.link.breaks = breaks; breaks {
		limit = timing.DeadLink
	}
	rawconn.BreakAfter(c.socket, limit)
}

// tcpInfo returns nil if the connection has closed.
func (c *conn) tcpInfo() (info *unix.TCPInfo) {
	_ = c.raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = got
		}
	})
	return info
}
