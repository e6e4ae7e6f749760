package httpconn

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
	"paddock/internal/base/websocket"
)

// A connection is on the loop while its requests are plain, and once it is upgraded. For any other request it goes to fasthttp, and a goroutine.

// No pool counts what a plain connection has copied from its answer, and a server has thousands. So each copies only
// a little ahead of its client. A few at a time copy wider parts, which is quicker.
const (
	plainUnsent          = 4 << 10
	narrowPart, widePart = 16 << 10, 256 << 10
	wideAnswers          = 16
)

var wide = semaphore.NewWeighted(wideAnswers)

// A tenancy is a connection's time on the loop.
type tenancy struct {
	*duplex.Conn
	guest     duplex.Guest
	dismissed atomic.Bool
}

// moveToLoop is called once fasthttp has let go.
func (c *conn) moveToLoop(newGuest func(*duplex.Conn) duplex.Guest) {
	_ = c.SetDeadline(time.Time{}) // the listener keeps the time now
	c.readBy, c.writeBy = deadline{}, deadline{}
	d := duplex.New(loopStream{c}, c.socket)
	guest := newGuest(d)
	c.onLoop.Store(&tenancy{Conn: d, guest: guest})
	d.Start(guest)
}

// A loopStream is a connection without the deadlines and counts of its blocking calls.
type loopStream struct{ *conn }

func (s loopStream) Write(p []byte) (int, error) { return s.Conn.Write(p) }

func (s loopStream) Read(p []byte) (int, error) {
	if len(s.ahead) > 0 {
		return s.readAhead(p), nil
	}
	return s.Conn.Read(p)
}

// plainGuest serves plain requests, one at a time, and is the [mux.Answerer] of each.
type plainGuest struct {
	*conn
	loop      *duplex.Conn
	impatient atomic.Bool // fasthttp is to wait for the rest of a request, since it can refuse one that never comes
	finished  atomic.Bool
	owes      bool // an answer, as of the last Receive, which will then be called again

	reporting sync.Mutex
	answers   uint64 // that have begun; guarded by reporting
}

func (c *conn) newPlainGuest(d *duplex.Conn) duplex.Guest {
	c.reads.Add(1)
	d.ReadUpTo(maxHeader) // a body that isn't plain needs a claim on memory first
	d.CrowdAt(plainUnsent)
	return &plainGuest{conn: c, loop: d}
}

func (g *plainGuest) Receive(in []byte) int {
	if g.owes = g.handling.Load() || g.loop.Crowded(); g.owes || len(in) == 0 || g.finished.Load() {
		return 0
	}
	r, size, wantsProgress := readPlain(in)
	g.between.Store(false)
	g.loop.ReadUpTo(maxHeader)
	switch {
	case size == 0 || size > len(in) && g.impatient.Load(), g.from.stopping.Load(): // see Admit
		g.loop.Release(g.goBack)
		g.reads.Add(1)
	case size <= len(in):
		g.reads.Add(1)
		g.handling.Store(true)
		g.owes = true
		if g.setEager(wantsProgress); wantsProgress {
			r.Report = g.progress()
		}
		g.from.server.config.Start(g.ctx, g.conn, r, g)
		return size
	default:
		g.loop.ReadUpTo(max(size, maxHeader))
	}
	return 0
}

func (g *plainGuest) goBack(unread []byte) {
	g.ahead = unread
	g.onLoop.Store(nil)
	go g.serve()
}

func (g *plainGuest) Ended(error) {
	if !g.owes { // a client may have closed only its own half, as netcat does
		g.loop.Finish()
	}
}

// Leave is asked only of a request that has stopped coming, or an answer that has stopped going.
func (g *plainGuest) Leave(why duplex.Notice) {
	if why == duplex.Stalled {
		g.loop.Close(context.DeadlineExceeded)
	}
	g.impatient.Store(true)
	g.loop.Again()
}

func (g *plainGuest) Answer(a mux.Answer) {
	if len(a.Body) > mux.MaxCopied {
		go g.AnswerFrom(a, bytes.NewReader(a.Body), int64(len(a.Body)))
		return
	}
	g.endProgress()
	last := g.leaving.Load()
	g.loop.Send(appendPlainHead(make([]byte, 0, 256), &a, int64(len(a.Body)), last), a.Body)
	g.answered(last)
}

func (g *plainGuest) AnswerFrom(a mux.Answer, body io.Reader, length int64) {
	g.endProgress()
	last := g.leaving.Load()
	size := int64(narrowPart)
	if length > size && wide.TryAcquire(1) {
		defer wide.Release(1)
		size = widePart
	}
	part := make([]byte, min(length, size))
	for head := appendPlainHead(nil, &a, length, last); g.loop.AwaitRoom() && (head != nil || length > 0); head = nil {
		n, err := io.ReadFull(body, part[:min(length, int64(len(part)))])
		if err != nil {
			g.loop.Close(err)
		}
		g.loop.Send(head, part[:n])
		length -= int64(n)
	}
	g.answered(last)
}

func (g *plainGuest) answered(last bool) {
	if last {
		g.finished.Store(true)
		g.loop.Finish()
	}
	g.reads.Add(1)
	g.between.Store(true)
	g.handling.Store(false)
	g.loop.Again()
}

// Upgrade sends a response of 101, and gives the request's connection to a guest once its handler has returned.
func Upgrade(x *fasthttp.RequestCtx, response string, newGuest func(*duplex.Conn) duplex.Guest) {
	c := connOf(x)
	x.SetConnectionClose()
	c.next = func(d *duplex.Conn) duplex.Guest {
		c.from.lodge(c)
		d.Send([]byte(response))
		return newGuest(d)
	}
}

func asksForWebSocket(x *fasthttp.RequestCtx) bool {
	return x.IsGet() && len(x.Request.Header.Peek("Sec-WebSocket-Key")) > 0
}

func (s *Server) serveWebSocket(x *fasthttp.RequestCtx) error {
	h, c := &x.Request.Header, connOf(x)
	if !bytes.EqualFold(h.Peek("Upgrade"), []byte("websocket")) || !h.IsHTTP11() {
		return api.Errorf(api.BadRequest, "a WebSocket needs HTTP/1.1 and the header \"Upgrade: websocket\": set the gateway to pass that on")
	}
	tenant, err := socketTenant(x.URI())
	if err != nil {
		return err
	}
	offers := bytes.Join(h.PeekAll("Sec-WebSocket-Protocol"), []byte(","))
	response, err := websocket.Accept(string(h.Peek("Sec-WebSocket-Version")), string(h.Peek("Sec-WebSocket-Key")), string(offers))
	if err != nil {
		return err
	}
	user := bytes.Clone(h.Peek(api.HeaderUser))
	start := func(ctx context.Context, r mux.Request[[]byte], to mux.Answerer) {
		r.User = user
		s.config.Start(ctx, c, r, to)
	}
	Upgrade(x, response, func(d *duplex.Conn) duplex.Guest {
		return websocket.New(d, websocket.Config{Start: start, Memory: s.socketMemory, Tenant: tenant})
	})
	return nil
}
