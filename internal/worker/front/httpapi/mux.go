package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/mux"
	"paddock/internal/base/timing"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/admit"
)

const upgraded = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + mux.Protocol + "\r\n\r\n"

// An origin is the far end of a shared connection.
type origin struct {
	addr      net.Addr
	client    call.Client
	throttled bool
	follows   bool // it wants its calls' progress
}

// serveMux turns a connection over to package mux. Its token only opens the door: each call has its own.
func (s *Server) serveMux(x *fasthttp.RequestCtx) error {
	if !mux.Offered(string(x.Request.Header.Peek("Upgrade"))) {
		return api.Errorf(api.BadRequest, "%s is only for upgrading to %s", mux.Path, mux.Protocol)
	}
	if claims, err := s.authenticate(x); err != nil {
		if status := call.AsRefusal(err).Code.Status(); denied(status) {
			s.Audit.Add(caller{claims, x.RemoteAddr()}.event("GET "+mux.Path, "", "", status))
		}
		return err
	}
	c := x.Conn()
	if _, err := io.WriteString(c, upgraded); err == nil {
		from := origin{x.RemoteAddr(), httpconn.Client(x), len(x.Request.Header.Peek(api.HeaderThrottled)) > 0, len(x.Request.Header.Peek(api.HeaderProgress)) > 0}
		mux.Serve(s.running, c, func(ctx context.Context, in mux.Request[[]byte], slot *mux.Slot) { s.startShared(ctx, from, in, slot) })
	}
	x.SetConnectionClose()
	return nil
}

// startShared is serveSQL for a call on a shared connection. Usually no goroutine waits for its answer.
func (s *Server) startShared(ctx context.Context, from origin, in mux.Request[[]byte], slot *mux.Slot) {
	claims, err := s.Tokens.CheckNow(in.Token)
	if s.shared.Add(1) > httpconn.MaxConnections {
		err = api.Errorf(api.Overloaded, "this worker has %d requests under way on shared connections", httpconn.MaxConnections)
	}
	if errors.Is(err, token.ErrNewer) {
		go s.checkShared(ctx, from, mux.Clone(in), slot)
		return
	}
	s.routeShared(ctx, from, in, slot, claims, err)
}

// checkShared waits for storage's word on the token, while the connection's other calls go on.
func (s *Server) checkShared(ctx context.Context, from origin, in mux.Request[[]byte], slot *mux.Slot) {
	claims, err := s.Tokens.Check(ctx, in.Token)
	s.routeShared(ctx, from, in, slot, claims, err)
}

// routeShared goes on from the token's check.
func (s *Server) routeShared(ctx context.Context, from origin, in mux.Request[[]byte], slot *mux.Slot, claims token.Claims, err error) {
	req := requestPool.Get().(*sqlRequest)
	req.caller, req.Request = caller{claims, from.addr}, call.Request{}
	if err == nil {
		err = authorize(claims, httpconn.Target{Endpoint: httpconn.PipelineV3, Tenant: in.Tenant}, in.Key, in.Stamp, &req.Request)
	}
	if err != nil {
		req.nameRefused(in.Tenant)
	} else {
		err = s.Spool.Check(req.Tenant)
	}
	if err == nil && len(in.Body) > admit.FreeBody {
		req.memory = s.SmallBodies.Claim(req.Tenant)
		err = req.memory.Grow(int64(len(in.Body)))
	}
	req.body, req.resendable = append(req.body[:0], in.Body...), len(in.Key) > 0
	if err != nil {
		req.release()
		refuseShared(req, func() {
			answer, err := s.abort(ctx, req, call.PipelineV3, nil, err)
			s.answerShared(slot, admit.Escort{Tenant: req.Tenant}, answer, err)
		})
		return
	}
	req.begin(s.Answers, from.client)
	req.Throttled = from.throttled
	if from.follows {
		req.Report = slot.Report
	}
	if in.Patience < timing.Hold {
		req.Patience = in.Patience
	}
	if claims.Admin {
		go func() {
			s.beginSQL(req)
			s.sendShared(ctx, req, slot)
		}()
	} else {
		s.sendShared(ctx, req, slot)
	}
}

func (s *Server) sendShared(ctx context.Context, req *sqlRequest, slot *mux.Slot) {
	s.Router.Start(ctx, &req.Request, func(answer call.Answer, err error) {
		req.release()
		if err := s.conclude(req, answer, err); err != nil {
			refuseShared(req, func() {
				answer, err := s.abort(ctx, req, req.Op, nil, err)
				s.answerShared(slot, req.escort, answer, err)
			})
			return
		}
		s.answerShared(slot, req.escort, answer, nil)
		req.escort = admit.Escort{}
		requestPool.Put(req)
	})
}

// refuseShared never blocks, though a refusal inside a transaction waits for the writer.
func refuseShared(req *sqlRequest, refuse func()) {
	if hrana.InTransaction(req.body) {
		go refuse()
	} else {
		refuse()
	}
}

// An answer that may be in its request's memory must be copied before that is used again.
const _ = uint(mux.MaxCopied - answerRoom)

// answerShared is writeAnswer and refuse for a shared connection. It never blocks.
func (s *Server) answerShared(slot *mux.Slot, escort admit.Escort, a call.Answer, err error) {
	s.shared.Add(-1)
	out := mux.Answer{Status: http.StatusOK, Stamp: a.Clock, Body: a.Body}
	if err != nil {
		r := s.refusal(err)
		out.Status, out.Stamp = r.Code.Status(), r.Clock
		out.Body, _ = json.Marshal(r.Unwrap()) // package api's types always encode
	} else if a.Route.Writer != "" {
		out.TXID, out.Lease, out.Writer, out.WriterURL = uint64(a.TXID), uint64(a.Route.Lease), a.Route.Writer, s.URLOf(a.Route.Writer)
	}
	if len(out.Body) > freeAnswer {
		go s.answerInParts(slot, escort, out)
	} else {
		escort.Release()
		slot.Answer(out)
	}
}

func (s *Server) answerInParts(slot *mux.Slot, escort admit.Escort, out mux.Answer) {
	body := s.keepAnswer(escort.Tenant, out.Body)
	escort.Release()
	defer body.Close()
	out.Body = nil
	slot.AnswerFrom(out, body)
}
