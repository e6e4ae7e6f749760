package proxy

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/buffer"
	"paddock/internal/base/hrana"
	"paddock/internal/base/httpconn"
	"paddock/internal/clients/delivery"
)

const (
	// smallBody is the size up to which a body is outside the budget of memory.
	smallBody = 64 << 10
	// answerRoom holds a usual answer.
	answerRoom = 4 << 10
)

func (p *Proxy) serveSQL(x *fasthttp.RequestCtx, target httpconn.Target, body *httpconn.Body) error {
	token, _ := httpconn.BearerToken(x) // a worker says what is wrong without one
	r := &delivery.Request{
		Kind: delivery.Pipeline, Method: http.MethodPost, Tenant: string(target.Tenant), Token: string(token),
		Key: string(x.Request.Header.Peek(api.HeaderKey)), Stamp: string(x.Request.Header.Peek(api.HeaderStamp)),
	}
	if target.Endpoint == httpconn.Cursor {
		r.Kind = delivery.Cursor
	}
	r.Path = delivery.SQLPath(r.Tenant, r.Kind)
	sentBefore := r.Key != ""

	body.Reattach(target)
	memory := buffer.Get(int(min(sizeOf(body), smallBody)) + bytes.MinRead) // any more follows the bytes that come
	read := bytes.NewBuffer((*memory)[:0])
	reserved, err := p.keep(read, body)
	defer p.bodyRoom.Add(reserved)
	r.Body = read.Bytes()
	if err != nil {
		return api.Errorf(api.BadRequest, "reading the request: %v", err)
	}
	if answer := p.site.Vet(x, &target, r.Body); answer != nil {
		x.Success(api.ContentJSON, answer)
		return nil
	}
	var unread io.Reader
	if !body.Ended() {
		rest := &loan{reader: body}
		defer rest.end()
		r.Upload, unread = io.MultiReader(bytes.NewReader(r.Body), rest), rest
	}

	var tenant tenantKey
	tenant.name, _, _ = strings.Cut(r.Tenant, api.LeaseSeparator)
	if tenant.name == "" {
		tenant.token = r.Token
	}
	known, _ := p.routes.Get(tenant)
	r.Writer, r.Lease = known.writerURL, known.lease
	room := buffer.Get(answerRoom)
	defer buffer.Put(room)
	r.Room = *room
	reply, err := p.send(x, r, target, tenant)
	if err == nil {
		if now := (route{reply.WriterURL, reply.Lease}); reply.Writer != "" && now != known {
			p.routes.Put(tenant, now)
		}
		writeAnswer(x, reply)
		if !r.Lent {
			buffer.Put(memory)
		}
		return nil
	}

	refusal, maybeApplied := refusalFor(err)
	// It refuses mostly for want of a worker, so it doesn't ask for a rollback, and claims none.
	why := hrana.Refusal{Code: string(refusal.Code), Message: refusal.Message, MaybeApplied: maybeApplied || sentBefore}
	p.metrics.refusals.WithLabelValues(why.Code).Inc()
	if answer, ok := hrana.Abort(r.Body, unread, r.Kind == delivery.Cursor, why); ok {
		x.SetContentType(api.ContentJSON)
		x.SetBody(p.rebased(x, target, answer))
		return nil
	}
	httpconn.WriteRefusal(x, refusal, reply.Stamp)
	return nil
}

func (p *Proxy) send(x *fasthttp.RequestCtx, r *delivery.Request, target httpconn.Target, tenant tenantKey) (reply delivery.Reply, err error) {
	if r.Patience, err = httpconn.Patience(x); err != nil {
		return reply, err
	}
	// No worker could tell that the request is stale, as all are that a paused proxy finds when it wakes.
	// A client with no key may have closed only its own half, as netcat does.
	if r.Key != "" && httpconn.Client(x).HungUp() {
		return reply, api.Errorf(api.Unavailable, "the client has closed its connection, so this send wasn't passed on")
	}
	if err := p.answers.check(tenant); err != nil && !hrana.InTransaction(r.Body) {
		return reply, err
	}
	rest := &tail{answers: p.answers, tenant: tenant}
	r.Tail = rest
	began := time.Now()
	reply, err = p.sender.Send(httpconn.Context(x), r)
	p.metrics.observe(r, time.Since(began))
	switch {
	case err != nil:
		rest.Reset()
		return reply, err
	case rest.dropped:
		return reply, fmt.Errorf("%w: %w", delivery.ErrOutcomeUnknown, errDropped)
	case rest.size() > 0:
		reply.Stream, reply.Length = rest.after(reply.Body), int64(len(reply.Body))+rest.size()
	}
	if err := deliverable(x, reply); err != nil {
		return reply, err
	}
	return p.rebase(x, target, reply, rest), nil
}

// rebase gives an answer the base_url for the proxy's own client, in place of any that would lead that past it.
func (p *Proxy) rebase(x *fasthttp.RequestCtx, target httpconn.Target, reply delivery.Reply, rest *tail) delivery.Reply {
	if reply.Stream == nil {
		reply.Body = p.rebased(x, target, reply.Body)
		return reply
	}
	var old, rebased []byte
	var whole io.Reader
	if target.Endpoint == httpconn.Cursor {
		lines := bufio.NewReaderSize(reply.Stream, hrana.HeadBytes)
		old, _ = lines.ReadSlice('\n') // if it fails, so will the rest
		rebased = bytes.Clone(p.rebased(x, target, old))
		whole = io.MultiReader(bytes.NewReader(rebased), lines)
	} else {
		old = lastBytes(reply.Body, rest.end)
		rebased = p.rebased(x, target, old)
		whole = io.MultiReader(io.LimitReader(reply.Stream, reply.Length-int64(len(old))), bytes.NewReader(rebased))
	}
	reply.Stream = httpconn.ReadCloser(whole, reply.Stream)
	if reply.Length >= 0 {
		reply.Length += int64(len(rebased) - len(old))
	}
	return reply
}

func (p *Proxy) rebased(x *fasthttp.RequestCtx, target httpconn.Target, answer []byte) []byte {
	if head, body, end := p.site.Rebase(x, target, answer); head != nil || end != nil {
		return slices.Concat(head, body, end)
	}
	return answer
}

// deliverable drops a reply that the client couldn't read.
func deliverable(x *fasthttp.RequestCtx, reply delivery.Reply) error {
	if reply.Stream == nil || reply.Length >= 0 {
		return nil
	}
	err := httpconn.CanStream(x)
	if err == nil {
		return nil
	}
	reply.Stream.Close()
	if x.IsGet() {
		return err
	}
	return fmt.Errorf("%w: %w", delivery.ErrOutcomeUnknown, err) // a gateway may have put a write's answer into chunks
}

// keep reads all of a body if there is room to keep it for sending again, and else only its beginning.
// It returns what it took from bodyRoom. A body in chunks takes room as it comes, since most are small.
func (p *Proxy) keep(into *bytes.Buffer, body *httpconn.Body) (reserved int64, err error) {
	for size := max(sizeOf(body), smallBody); ; size *= 2 {
		fits := size <= smallBody || size <= api.MaxRequestBytes && p.takeRoom(size-reserved)
		if fits && size > smallBody {
			reserved = size
		}
		_, err = into.ReadFrom(io.LimitReader(body, max(reserved, smallBody)+1-int64(into.Len())))
		if err != nil || body.Ended() || !fits {
			return reserved, err
		}
	}
}

// sizeOf returns the size of a body that is unread, or a first guess if it comes in chunks.
func sizeOf(body *httpconn.Body) int64 {
	if body.Left() < 0 {
		return smallBody
	}
	return int64(body.Left())
}

func (p *Proxy) takeRoom(size int64) bool {
	if p.bodyRoom.Add(-size) < 0 {
		p.bodyRoom.Add(size)
		return false
	}
	return true
}

// writeAnswer leaves out the writer's URL, so that a client that would go there stays with the proxy.
func writeAnswer(x *fasthttp.RequestCtx, reply delivery.Reply) {
	x.SetContentType(api.ContentJSON)
	httpconn.WriteClock(x, reply.Stamp)
	if reply.Writer != "" {
		httpconn.WriteRoute(x, reply.Writer, reply.Lease, reply.TXID)
	}
	writeBody(x, reply)
}

func writeBody(x *fasthttp.RequestCtx, reply delivery.Reply) {
	switch stream := reply.Stream; {
	case stream != nil && reply.Length >= 0:
		x.SetBodyStream(stream, int(reply.Length)) // fasthttp closes it
	case stream != nil:
		httpconn.Stream(x, func(w io.Writer) error {
			defer stream.Close()
			_, err := io.Copy(w, stream)
			return err
		}, func() { stream.Close() })
	case len(reply.Body) > smallBody:
		x.Response.SetBodyRaw(reply.Body)
	default:
		x.SetBody(reply.Body) // a copy, since it may be in the request's room
	}
}
