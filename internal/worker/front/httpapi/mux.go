package httpapi

import (
	"context"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/duplex"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/mux"
	"paddock/internal/worker/front/audit"
	"paddock/internal/worker/front/entry"
)

const upgraded = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "

// serveMux turns a connection over to package mux. Its token only opens the door: each call has its own.
func (s *Server) serveMux(x *fasthttp.RequestCtx) error {
	version := mux.Choose(string(x.Request.Header.Peek("Upgrade")))
	if version == "" {
		return api.Errorf(api.BadRequest, "%s is only for upgrading to %s", mux.Path, mux.Protocol)
	}
	if claims, err := s.authenticate(x); err != nil {
		if status := call.AsRefusal(err).Code.Status(); audit.Denied(status) {
			s.Audit.Add(callerOf(x, claims).Event("GET "+mux.Path, "", "", status))
		}
		return err
	}
	from, follows := originOf(x), len(x.Request.Header.Peek(api.HeaderProgress)) > 0
	proxy, greeting := s.admitProxy(x)
	handle := func(ctx context.Context, in mux.Request[[]byte], slot *mux.Slot) {
		c := callOf(in, from)
		if follows {
			c.Report = slot.Report
		}
		if proxy != nil && s.Tokens.Recheck(*proxy) == nil {
			c.Offer = in.Offer
		}
		asked := c.Offer.Replica
		s.SQL.Start(ctx, c, func(reply *entry.Reply) {
			var leaseInfo mux.LeaseInfo
			if proxy != nil {
				leaseInfo = s.leaseInfoOf(&reply.Answer, asked)
			}
			s.answer(slot, reply, leaseInfo)
		})
	}
	vouch := s.Vouch
	if proxy == nil {
		vouch = nil
	}
	httpconn.Eager(x)
	httpconn.Upgrade(x, upgraded+version+"\r\n"+greeting+"\r\n", func(conn *duplex.Conn) duplex.Guest { return mux.NewServer(conn, handle, vouch) })
	return nil
}
