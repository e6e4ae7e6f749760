package httpconn

import (
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/internal/base/timing"
)

const (
	// freshFor is how long after they were written bytes that the client has acknowledged still show that it is there.
	freshFor = 100 * time.Millisecond
	// opening is how every answer begins.
	opening = "HTTP/1.1 "
)

// An earlyPart is the part of a connection's next answer that has been sent ahead.
type earlyPart struct {
	sync.Mutex
	sent   int
	writes uint64
	// wrote is when the last write began. The kernel's own time won't do: a new socket or a retransmission makes that recent too.
	wrote time.Time
}

// end returns how many bytes the next write must leave out.
func (p *earlyPart) end() (sent int) {
	p.Lock()
	defer p.Unlock()
	sent, p.sent = p.sent, 0
	p.writes++
	p.wrote = time.Now()
	return sent
}

// A proven client is one that counts as gone unless it shows that it is there.
type proven struct {
	*conn
	writes uint64 // before its answer
}

// ProvenClient is [Client] for a call that must not run late. A partition can delay or lose a hang-up, so its HungUp
// sends the next byte of the answer, which a closed socket won't acknowledge. That works for nine pauses, until the answer begins.
func ProvenClient(x *fasthttp.RequestCtx) Peer {
	c := connOf(x)
	c.earlyPart.Lock()
	defer c.earlyPart.Unlock()
	return proven{c, c.earlyPart.writes}
}

func (c proven) HungUp() bool {
	p := &c.earlyPart
	p.Lock()
	defer p.Unlock()
	if p.writes != c.writes || c.tcpInfo() == nil {
		return c.conn.HungUp()
	}
	if time.Since(p.wrote) >= freshFor && p.sent < len(opening) {
		p.wrote = time.Now()
		_ = c.SetWriteDeadline(p.wrote.Add(c.from.stall)) // if it fails, so will the write
		if _, err := c.Conn.Write([]byte{opening[p.sent]}); err != nil {
			return true
		}
		p.sent++
	}
	for start := time.Now(); !c.conn.HungUp() && time.Since(start) < timing.DeadLink; time.Sleep(time.Millisecond) {
		if info := c.tcpInfo(); info != nil && info.Unacked == 0 && info.Notsent_bytes == 0 {
			return c.conn.HungUp()
		}
	}
	return true
}
