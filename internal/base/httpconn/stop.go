package httpconn

import (
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/duplex"
	"paddock/internal/base/stock"
)

// A server that has closed its port waits for its requests. Those may wait for a transaction, whose next request
// needs that port. So one that may be its clients' only server first winds down, with the port open.
// See journal/bugs/proxy-restart-strands-transaction.md.

const (
	stopPoll = 10 * time.Millisecond
	// New connections wait for at most pauseFor, and new requests until those under way have not become fewer for holdFor.
	pauseFor, holdFor = 400 * time.Millisecond, 250 * time.Millisecond
	// Each pause that only WebSockets outlast makes the next longer by pauseStep. Their clients come back, and would be as slow again.
	pauseStep = 200 * time.Millisecond
	// A transaction that is silent for thinkTime is taken to have ended.
	thinkTime = 100 * time.Millisecond
	// A client that sends just as its idle connection closes can't know that nothing ran. So such a connection gets a grace, in which
	// an answer may tell it of the end. Node.js closes one itself after 4 s. That isn't worth the wait if the port will refuse clients anyway.
	shortGrace, fullGrace = 500 * time.Millisecond, 5 * time.Second
	// respite follows an attempt that has made clients wait in vain.
	respite = 500 * time.Millisecond
	// For gentleFor no client is held that may take a redirect for an error, as libSQL's in Rust does.
	gentleFor = 20 * time.Second
)

// sameURL has only a fragment, so a client resolves it to the very URL that it sent, whatever a gateway or an adapter has made of that.
const sameURL = "#again"

var errStopping = api.Errorf(api.Unavailable, "the server is stopping, so the request was not run: send it again")

// stopState is a listener's state on its way to a stop.
type stopState struct {
	stopping atomic.Bool // each connection closes after its next answer
	paused   sync.Mutex  // held while no connection is to be accepted
	hold     atomic.Pointer[hold]
	grace    time.Duration
	overtime time.Duration // of a pause
}

// A hold keeps new requests waiting.
type hold struct {
	takes   func(*fasthttp.RequestHeader) bool // nil takes all
	waiting atomic.Int64
	passed  atomic.Bool // a request of a transaction has, since the last look
	over    chan struct{}
}

// Admit must be asked before any request for SQL is passed on. While the server winds down, one outside a transaction may wait.
// If Admit returns false, it has answered. That answer redirects the client to the same URL, and so to the next server.
func Admit(x *fasthttp.RequestCtx, inTransaction bool) bool {
	l := connOf(x).from
	h := l.hold.Load()
	if h == nil {
		return true
	}
	if inTransaction {
		h.passed.Store(true)
		return true
	}
	if h.takes != nil && !h.takes(&x.Request.Header) {
		return true
	}
	h.waiting.Add(1)
	if <-h.over; l.accepting.Err() == nil {
		return true
	}
	if WriteRefusal(x, errStopping, 0); !retries(&x.Request.Header) {
		x.SetStatusCode(http.StatusTemporaryRedirect)
		x.Response.Header.Set("Location", sameURL)
	}
	x.Response.Header.Del("Retry-After")
	return false
}

func retries(h *fasthttp.RequestHeader) bool { return len(h.Peek(api.HeaderKey)) > 0 }

func sendsAgain(h *fasthttp.RequestHeader) bool { return retries(h) || stock.FollowsRedirects(h) }

// WindDown goes on serving until no request is under way, or ctx ends, and closes the listener at that moment.
// kept says that another process keeps the port, so that connections can wait there for the next server.
func (s *Server) WindDown(ctx context.Context, kept bool) {
	l := s.clients.Load()
	if l == nil {
		return
	}
	if l.grace = shortGrace; kept {
		l.grace = fullGrace
	}
	// Not every client follows a redirect, so a pause alone comes first.
	began := time.Now()
	for holding := !kept; l.outlast(ctx); holding = true {
		h := &hold{over: make(chan struct{})}
		if kept && time.Since(began) < gentleFor {
			h.takes = sendsAgain
		}
		if (!holding || l.holdBack(ctx, h)) && (!kept || l.pause(ctx, h)) {
			_ = l.Close() // it fails only if it is closed already
			close(h.over)
			return
		}
		l.hold.Store(nil)
		close(h.over)
		ctxtime.Sleep(ctx, respite)
	}
}

// EndTransactions is a brief [Server.WindDown], for a server that has no successor. A transaction that it cut off
// would keep its tenant's write turn from the clients of other servers.
func (s *Server) EndTransactions(ctx context.Context) {
	if l := s.clients.Load(); l != nil {
		h := &hold{over: make(chan struct{})}
		// A client that retries takes its transaction to another server.
		h.takes = func(h *fasthttp.RequestHeader) bool { return !retries(h) && stock.FollowsRedirects(h) }
		h.passed.Store(true) // one may be between two requests just now
		l.grace = fullGrace
		l.holdBack(ctx, h)
		_ = l.Close() // it fails only if it is closed already
		l.grace = 0
		close(h.over)
	}
}

// Linger stops listening, but serves upgraded connections until their clients close them. Once ctx has ended,
// it waits only for those that won't leave a server which is [duplex.Replaced], for however long they stay.
func (s *Server) Linger(ctx context.Context) {
	l := s.clients.Load()
	if l == nil {
		return
	}
	_ = l.Close() // it fails only if it is closed already
	l.grace = fullGrace
	l.dismissUntil(ctx, func() bool { return len(l.places) == 0 })
	for ; l.offerToLeave(); time.Sleep(hangUpPoll) {
		l.dismiss()
	}
}

// offerToLeave says whether any upgraded connection is left.
func (l *listener) offerToLeave() (left bool) {
	for c := range suspects(&l.lodgers) {
		if t := c.onLoop.Load(); t != nil {
			t.guest.Leave(duplex.Replaced)
		}
		left = true
	}
	return left
}

// Shutdown stops listening, and waits for the requests under way until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	l := s.clients.Load()
	if l == nil {
		return nil
	}
	_ = l.Close() // it fails only if it is closed already
	if l.dismissUntil(ctx, func() bool { return !l.serving.Load() && l.vacate() == 0 }) {
		return nil
	}
	return ctx.Err()
}

// outlast waits for the connections that are open now, apart from upgraded ones. So nobody is held up by a long request.
func (l *listener) outlast(ctx context.Context) bool {
	l.dismiss()
	began := time.Now()
	return l.dismissUntil(ctx, func() bool {
		return l.count(func(c *conn) bool { at := c.dismissed.Load(); return at != nil && !at.After(began) }) == 0
	}) && ctx.Err() == nil
}

// holdBack says whether all requests have ended but those that the hold keeps waiting. It gives the last
// transactions a moment to end too, since a WebSocket's calls may be waiting for those.
func (l *listener) holdBack(ctx context.Context, h *hold) bool {
	l.hold.Store(h)
	underWay, fewest := 0, math.MaxInt
	fell, passed := time.Now(), time.Time{}
	l.dismissUntil(ctx, func() bool {
		waiting := int(h.waiting.Load())
		if underWay = l.count(func(c *conn) bool { return c.handling.Load() }) - waiting; underWay < fewest {
			fewest, fell = underWay, time.Now()
		}
		if h.passed.Swap(false) || underWay > 0 {
			passed = time.Now()
		}
		return time.Since(passed) > thinkTime || time.Since(fell) > holdFor
	})
	return underWay == 0
}

// pause leaves new connections in the kernel for a moment. If all others end or are held meanwhile, it closes the listener and returns true.
func (l *listener) pause(ctx context.Context, h *hold) bool {
	port := l.Listener.(interface{ SetDeadline(time.Time) error })
	l.paused.Lock()
	defer l.paused.Unlock()
	_ = port.SetDeadline(time.Now()) // these fail only if it is closed
	ctx, cancel := context.WithTimeout(ctx, pauseFor+l.overtime)
	defer cancel()
	if l.dismissUntil(ctx, func() bool { return l.vacate() == int(h.waiting.Load()) }) {
		_ = l.Close()
		return true
	}
	if l.count(func(*conn) bool { return true }) == int(h.waiting.Load()) {
		l.overtime += pauseStep
	}
	_ = port.SetDeadline(time.Time{})
	return false
}

func (l *listener) count(counts func(*conn) bool) (n int) {
	for c := range suspects(&l.open) {
		if counts(c) {
			n++
		}
	}
	return n
}

// dismissUntil returns false if ctx ends first.
func (l *listener) dismissUntil(ctx context.Context, done func() bool) bool {
	for l.dismiss(); !done(); l.dismiss() {
		if !ctxtime.Sleep(ctx, stopPoll) {
			return false
		}
	}
	return true
}

// dismiss has every connection that isn't upgraded close after its next answer, or once it is idle and its grace is over.
func (l *listener) dismiss() {
	l.stopping.Store(true)
	now := time.Now()
	for c := range suspects(&l.open) {
		c.leaving.Store(true)
		if c.dismissed.CompareAndSwap(nil, &now); c.between.Load() && now.Sub(*c.dismissed.Load()) >= l.grace {
			c.evict()
		}
	}
}

// vacate asks the upgraded connections to close, and returns how many connections of any kind are left.
func (l *listener) vacate() int {
	for c := range suspects(&l.lodgers) {
		if t := c.onLoop.Load(); t != nil && !t.dismissed.Swap(true) {
			t.guest.Leave(duplex.Stopping)
		}
	}
	return len(l.places)
}
