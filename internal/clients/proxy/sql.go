package proxy

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/buffer"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/mux"
	"paddock/internal/base/readlease"
	"paddock/internal/base/trace"
	"paddock/internal/clients/delivery"
)

const (
	// smallBody is the size up to which a body is outside the budget of memory.
	smallBody = 64 << 10
	// answerRoom holds a usual answer.
	answerRoom = 8 << 10
)

// serveSQL is start for a request that isn't plain.
func (p *Proxy) serveSQL(x *fasthttp.RequestCtx, target httpconn.Target, tag trace.Tag, body *httpconn.Body) error {
	token, _ := httpconn.BearerToken(x) // a worker says what is wrong without one
	e, h := new(clientCall), &x.Request.Header
	p.prepare(e, mux.Request[[]byte]{
		Tenant: target.Tenant, Token: token, Key: h.Peek(api.HeaderKey), Stamp: h.Peek(api.HeaderStamp), Cursor: target.Endpoint == httpconn.Cursor, Tag: tag,
		User: h.Peek(api.HeaderUser), Clock: readlease.Parse(h.Peek(api.HeaderClock)),
	})

	body.Reattach(target)
	memory := buffer.Get(int(min(sizeOf(body), smallBody)) + bytes.MinRead) // any more follows the bytes that come
	read := bytes.NewBuffer((*memory)[:0])
	reserved, err := p.keep(read, body)
	defer p.bodyRoom.Add(reserved)
	e.Body, e.SQL = read.Bytes(), hrana.ReadHeader(read.Bytes())
	if err != nil {
		return call.Unreadable(err)
	}
	if answer := p.site.Vet(x, &target, e.Body); answer != nil {
		x.Success(api.ContentJSON, answer)
		return nil
	}
	if !httpconn.Admit(x, e.SQL.InTransaction()) {
		return nil
	}
	var unread io.Reader
	if !body.Ended() {
		rest := &loan{reader: body}
		defer rest.end()
		e.Upload, unread = io.MultiReader(bytes.NewReader(e.Body), rest), rest
	}

	room := buffer.Get(answerRoom)
	defer buffer.Put(room)
	e.Room = *room
	reply, err := p.send(x, e)
	if err != nil {
		reply = delivery.Reply{Answer: e.refuse(err, reply.Stamp, unread)}
	}
	if reply.Status == http.StatusOK {
		reply = p.rebase(x, target, reply, &e.rest)
	}
	if tenant := e.rest.tenant; reply.Stream != nil {
		httpconn.KeepWith(x, httpconn.Keeper{Tenant: fmt.Sprint(tenant), Keep: func(b []byte) (io.ReadCloser, error) { return p.answers.keep(tenant, b) }})
	}
	httpconn.WriteHead(x, &reply.Answer)
	writeBody(x, reply)
	if !e.Lent {
		buffer.Put(memory)
	}
	return nil
}

func (p *Proxy) send(x *fasthttp.RequestCtx, e *clientCall) (reply delivery.Reply, err error) {
	declared, err := httpconn.Patience(x)
	if e.Patience = cmp.Or(declared, e.Patience); err == nil {
		err = e.check(httpconn.Client(x))
	}
	if err != nil {
		return reply, err
	}
	reply, err = p.sender.Send(httpconn.Context(x), &e.Request)
	if err = e.settle(&reply, err); err == nil {
		err = deliverable(x, reply)
	}
	return reply, err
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
// It returns what it took from bodyRoom. A body takes room as it comes, since anyone can announce a large one and send nothing.
func (p *Proxy) keep(into *bytes.Buffer, body *httpconn.Body) (reserved int64, err error) {
	announced := int64(body.Left())
	for size := int64(smallBody); ; size *= 2 {
		if announced > smallBody {
			size = min(size, announced)
		}
		fits := size <= smallBody || max(size, announced) <= api.MaxRequestBytes && p.takeRoom(size-reserved)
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
