package httpapi

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/mux"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/entry"
)

// start begins a plain request, or a WebSocket's. It never blocks.
func (s *Server) start(ctx context.Context, from httpconn.Peer, in mux.Request[[]byte], to mux.Answerer) {
	origin, done := entry.Origin{Addr: from.RemoteAddr(), Client: from}, func(reply *entry.Reply) { s.answer(to, reply, mux.LeaseInfo{}) }
	if len(in.Body) <= admit.FreeBody {
		s.SQL.Start(ctx, callOf(in, origin), done)
		return
	}
	in = mux.Clone(in) // it waits for its memory, since a stock client wouldn't send it again
	go s.SQL.StartFrom(ctx, callOf(in, origin), wholeBody{bytes.NewReader(in.Body)}, done)
}

// A wholeBody is an [entry.Upload] that has arrived.
type wholeBody struct{ *bytes.Reader }

func (b wholeBody) Left() int   { return b.Len() }
func (b wholeBody) Ended() bool { return b.Len() == 0 }

func callOf(in mux.Request[[]byte], from entry.Origin) entry.Call {
	op := call.PipelineV3
	if in.Cursor {
		op = call.Cursor
	}
	from.Throttled = from.Throttled || in.Throttled
	return entry.Call{Op: op, Tenant: in.Tenant, Token: in.Token, Key: in.Key, Stamp: in.Stamp, User: in.User, Patience: in.Patience, Body: in.Body, Tag: in.Tag, Clock: in.Clock, Borrow: in.Borrow, Origin: from, Report: in.Report}
}

// An answer that may be in its request's memory must be copied before that is used again.
const _ = uint(mux.MaxCopied - entry.AnswerRoom)

// answer never blocks.
func (s *Server) answer(to mux.Answerer, a *entry.Reply, leaseInfo mux.LeaseInfo) {
	out := mux.Answer{Status: http.StatusOK, Stamp: a.Clock, ID: a.ID(), Ran: a.Ran(), LeaseInfo: leaseInfo}
	if a.Route.Writer != "" {
		out.TXID, out.Lease, out.Writer, out.WriterURL = uint64(a.TXID), uint64(a.Route.Lease), a.Route.Writer, s.URLOf(a.Route.Writer)
		out.StandbyURLs = s.standbyURLs(a)
	}
	switch r := a.Refusal; {
	case r != nil:
		out = mux.Refuse(&api.Error{Code: r.Code, Message: r.Message, Shed: r.Shed}, r.Clock)
		out.ID = a.ID()
		to.Answer(out)
	case a.Long():
		go answerFromKept(to, a, out)
		return
	case a.Rest != nil:
		go answerWithRest(to, a.Answer, out)
	default:
		out.Body = a.Body
		to.Answer(out)
	}
	a.Release()
}

// standbyURLs tells a caller that begins a transaction where it might be lent.
func (s *Server) standbyURLs(a *entry.Reply) (urls string) {
	if !a.Borrows() {
		return ""
	}
	for _, node := range a.Route.Standbys {
		urls += " " + s.URLOf(node)
	}
	return strings.TrimSpace(urls)
}

func answerFromKept(to mux.Answerer, reply *entry.Reply, out mux.Answer) {
	body, length := reply.Keep(), len(reply.Body)
	defer body.Close()
	reply.Release()
	to.AnswerFrom(out, body, int64(length))
}

func answerWithRest(to mux.Answerer, a call.Answer, out mux.Answer) {
	rest, w := io.Pipe()
	defer rest.Close()
	go func() {
		_, _ = w.Write(a.Body) // if it fails, so will the rest, which must run anyway
		w.CloseWithError(a.Rest(w))
	}()
	to.AnswerFrom(out, rest, -1)
}
