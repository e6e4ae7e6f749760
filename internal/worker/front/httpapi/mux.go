package httpapi

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/mux"
	"paddock/internal/worker/front/audit"
	"paddock/internal/worker/front/entry"
)

const upgraded = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + mux.Protocol + "\r\n\r\n"

// serveMux turns a connection over to package mux. Its token only opens the door: each call has its own.
func (s *Server) serveMux(x *fasthttp.RequestCtx) error {
	if !mux.Offered(string(x.Request.Header.Peek("Upgrade"))) {
		return api.Errorf(api.BadRequest, "%s is only for upgrading to %s", mux.Path, mux.Protocol)
	}
	if claims, err := s.authenticate(x); err != nil {
		if status := call.AsRefusal(err).Code.Status(); audit.Denied(status) {
			s.Audit.Add(audit.Caller{Claims: claims, From: x.RemoteAddr()}.Event("GET "+mux.Path, "", "", status))
		}
		return err
	}
	c := x.Conn()
	if _, err := io.WriteString(c, upgraded); err == nil {
		mux.Serve(s.running, c, s.sharedHandler(x))
	}
	x.SetConnectionClose()
	return nil
}

// sharedHandler returns what starts the calls of the connection that x has upgraded.
func (s *Server) sharedHandler(x *fasthttp.RequestCtx) mux.Handler {
	from, follows := originOf(x), len(x.Request.Header.Peek(api.HeaderProgress)) > 0
	return func(ctx context.Context, in mux.Request[[]byte], slot *mux.Slot) {
		c := entry.Call{
			Op: call.PipelineV3, Tenant: in.Tenant, Token: in.Token, Key: in.Key, Stamp: in.Stamp, Patience: in.Patience, Body: in.Body, Origin: from,
		}
		if follows {
			c.Report = slot.Report
		}
		s.SQL.Start(ctx, c, func(reply *entry.Reply) { s.answerShared(slot, reply) })
	}
}

// An answer that may be in its request's memory must be copied before that is used again.
const _ = uint(mux.MaxCopied - entry.AnswerRoom)

// answerShared never blocks.
func (s *Server) answerShared(slot *mux.Slot, a *entry.Reply) {
	out := mux.Answer{Status: http.StatusOK, Stamp: a.Clock, Body: a.Body}
	if r := a.Refusal; r != nil {
		out.Status, out.Stamp = r.Code.Status(), r.Clock
		out.Body, _ = json.Marshal(r.Unwrap()) // package api's types always encode
	} else if a.Route.Writer != "" {
		out.TXID, out.Lease, out.Writer, out.WriterURL = uint64(a.TXID), uint64(a.Route.Lease), a.Route.Writer, s.URLOf(a.Route.Writer)
	}
	if a.Long() {
		go answerInParts(slot, a, out)
	} else {
		slot.Answer(out)
		a.Release()
	}
}

func answerInParts(slot *mux.Slot, reply *entry.Reply, out mux.Answer) {
	body := reply.Keep()
	defer body.Close()
	reply.Release()
	out.Body = nil
	slot.AnswerFrom(out, body)
}
