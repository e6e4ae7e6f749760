package proxy

import (
	"bytes"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/clients/delivery"
)

// ownHeaders describe one connection or one framing of a body, and so aren't passed on.
var ownHeaders = map[string]bool{
	"Connection": true, "Content-Length": true, "Date": true, "Expect": true, "Host": true,
	"Keep-Alive": true, "Te": true, "Trailer": true, "Transfer-Encoding": true,
}

var syncSeed = maphash.MakeSeed()

// relay passes a request other than SQL to any worker, and its answer back.
func (p *Proxy) relay(x *fasthttp.RequestCtx, body *httpconn.Body) error {
	r := &delivery.Request{
		Kind: delivery.Relay, Method: string(x.Method()), Path: string(x.URI().RequestURI()),
		Header: http.Header{}, Repeatable: x.IsGet() || x.IsHead(), Endless: httpconn.IsFeed(x.Path()),
	}
	for name, value := range x.Request.Header.All() {
		if !ownHeaders[string(name)] {
			r.Header.Add(string(name), string(value))
		}
	}
	// net/http would take a key for leave to resend any call, but it looks only for the usual spelling.
	r.Header[strings.ToLower(api.HeaderKey)] = r.Header[api.HeaderKey]
	r.Header.Del(api.HeaderKey)
	r.Header.Del("X-Idempotency-Key")
	if tenant, _, syncs := strings.Cut(r.Path, "/sync/"); syncs && r.Endless {
		// Only a worker that sees all the calls of libSQL's sync can tell that it will never end.
		r.Writer = p.workers[maphash.String(syncSeed, tenant+r.Header.Get("Authorization"))%uint64(len(p.workers))]
		token, _ := httpconn.BearerToken(x)
		r.Token, r.Syncs = string(token), r.Repeatable
		if folder, name := path.Split(tenant); strings.HasSuffix(folder, "/db/") {
			r.Tenant = name
		}
	}
	send := p.sender.Send
	switch left := body.Left(); {
	case r.Endless && bytes.HasSuffix(x.Path(), []byte(httpconn.PullPath)) && left >= 0 && left <= httpconn.MaxPull:
		r.Body, r.Repeatable, send = make([]byte, left), true, p.pull
		if _, err := io.ReadFull(body, r.Body); err != nil {
			return call.Unreadable(err)
		}
	case !body.Ended():
		upload := &loan{reader: body}
		defer upload.end()
		r.Upload, r.UploadBytes = upload, int64(body.Left())
	}
	if !r.Repeatable && httpconn.ProvenClient(x).HungUp() {
		return call.ErrAbandoned
	}
	reply, err := send(httpconn.Context(x), r)
	if err == nil {
		err = deliverable(x, reply)
	}
	if err != nil && r.Endless && bytes.HasSuffix(x.Path(), []byte(httpconn.InfoPath)) {
		httpconn.WriteInfo(x, httpconn.NoGeneration)
		return nil
	}
	if err != nil {
		return err
	}
	x.SetStatusCode(reply.Status)
	for name, values := range reply.Header {
		if ownHeaders[name] || name == api.HeaderWriterURL {
			continue
		}
		x.Response.Header.Del(name) // the proxy's own server has set those for browsers
		for _, value := range values {
			x.Response.Header.Add(name, value)
		}
	}
	if r.Endless && reply.Stream != nil && bytes.HasSuffix(x.Path(), []byte("/changes")) {
		reply.Stream = p.endFeed(reply.Stream)
	}
	writeBody(x, reply)
	return nil
}

// refusalFor returns what a client should hear of an error. It says "not applied" only if no attempt
// can ever commit (E4).
func refusalFor(err error) (refusal *api.Error, maybeApplied bool) {
	refusal, refused := errors.AsType[*api.Error](err)
	maybeApplied = errors.Is(err, delivery.ErrOutcomeUnknown)
	switch {
	case refused && (!maybeApplied || refusal.Code.Status() == http.StatusGatewayTimeout):
		return refusal, maybeApplied
	case maybeApplied:
		return api.Errorf(api.OutcomeUnknown, "%v", err), true
	case errors.Is(err, delivery.ErrUnsendable):
		return api.Errorf(api.BadRequest, "%v", err), false
	}
	return api.Errorf(api.Unavailable, "the proxy got no answer from a worker: %v", err), false
}

func (p *Proxy) refuse(x *fasthttp.RequestCtx, err error) {
	refusal, _ := refusalFor(err)
	p.metrics.refusals.WithLabelValues(string(refusal.Code)).Inc()
	httpconn.WriteRefusal(x, refusal, 0)
}

// A loan is a request's body, lent to net/http. That may go on reading it after the answer has come,
// when the connection is no longer ours to read.
type loan struct {
	mu     sync.Mutex
	reader io.Reader
}

func (l *loan) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reader == nil {
		return 0, io.ErrClosedPipe
	}
	return l.reader.Read(p)
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reader = nil
}
