package httpconn

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
)

// Progress returns a function that tells the client, in an interim response, how long its SQL has run. That never
// blocks. The handler must call stop before it returns. Both are nil unless the client has asked.
//
// It asks in the header Connection, which gateways shouldn't pass on: some would take a 102 for the answer.
// Those that are set up for WebSockets often do, so a request with a gateway's headers gets no reports.
func Progress(x *fasthttp.RequestCtx) (report func(ran time.Duration), stop func()) {
	if !asksForProgress(&x.Request.Header) {
		return nil, nil
	}
	var writing sync.Mutex // which stop keeps for good
	c := x.Conn()
	return func(ran time.Duration) {
		if writing.TryLock() {
			go func() {
				defer writing.Unlock()
				_, _ = c.Write(interim(ran)) // if it fails, so will the answer
			}()
		}
	}, writing.Lock
}

func asksForProgress(h *fasthttp.RequestHeader) bool {
	return string(h.Peek(fasthttp.HeaderConnection)) == api.HeaderProgress && !slices.ContainsFunc(h.PeekKeys(), isGatewayHeader)
}

func isGatewayHeader(name []byte) bool {
	return slices.ContainsFunc(gatewayHeaders, func(known string) bool { return bytes.EqualFold(name, []byte(known)) })
}

func interim(ran time.Duration) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 102 Processing\r\n%s: %d\r\n\r\n", api.HeaderProgress, ran.Milliseconds())
}

// progress is [Progress] for a plain request. A report may come after the answer, and must not pass for the next request's.
func (g *plainGuest) progress() func(ran time.Duration) {
	g.reporting.Lock()
	defer g.reporting.Unlock()
	before := g.answers
	return func(ran time.Duration) {
		g.reporting.Lock()
		defer g.reporting.Unlock()
		if g.answers == before && !g.loop.Crowded() {
			g.loop.Send(interim(ran))
		}
	}
}

func (g *plainGuest) endProgress() {
	g.reporting.Lock()
	defer g.reporting.Unlock()
	g.answers++
}
