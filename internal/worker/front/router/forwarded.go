package router

import (
	"cmp"
	"encoding/binary"
	"time"

	"paddock/api"
	"paddock/internal/base/buffer"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/loop"
	"paddock/internal/base/peer"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/wire"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/router/routing"
)

// answerRoom holds a usual answer without growing.
const answerRoom = 2 << 10

// A forwardedCall is a request that another worker has forwarded. Nearly all are answered with no goroutine
// of their own, and those are used again.
type forwardedCall struct {
	*Router
	in           *peer.Request
	wanted       routing.Attempt // by its sender
	packed       bool
	req          call.Request
	deadline     time.Duration // of a relay
	memoryHolder admit.MemoryHolder
	served       func(call.Answer, error)
}

func (r *Router) newForwardedCall() *forwardedCall {
	if g, ok := r.forwardedCalls.Get().(*forwardedCall); ok {
		return g
	}
	g := &forwardedCall{Router: r, req: call.Request{Room: make([]byte, 0, answerRoom)}}
	g.served, g.req.Report = g.consider, g.report
	return g
}

// accept serves what exchange sent. It never blocks.
func (r *Router) accept(in *peer.Request) {
	g, body := r.newForwardedCall(), wire.NewReader(in.Body)
	g.in, g.wanted = in, readAttempt(body)
	g.packed, g.wanted.Mode = g.wanted.Mode&packed != 0, g.wanted.Mode&^packed
	err := cmp.Or(body.Err(), g.req.Decode(body.Rest()))
	if err == nil && g.packed {
		g.req.Body, err = unpack(g.req.Body)
	}
	if err != nil {
		in.HandOver(fail(err))
		return
	}
	g.req.Sender, g.req.Ran, g.req.SQL = "", 0, sqlcall.Header{}
	if g.req.Op.SQL() && g.wanted.Mode != locate {
		g.req.SQL = hrana.ReadHeader(g.req.Body)
	}
	if g.req.Op.Pipeline() {
		g.req.Sender = in.From
	}
	g.req.MemoryHolder = &g.memoryHolder
	if g.wanted.Node != "" {
		g.deadline = r.Peers.Now() + g.req.Patience
		loop.Go(g)
		return
	}
	switch g.wanted.Mode {
	case locate:
		g.slowly(func() (call.Answer, error) {
			route, err := r.Locate(in.Context(), g.req.Tenant)
			return call.Answer{Route: route}, err
		})
		return
	case routing.Relay:
		g.deadline = r.Peers.Now() + g.req.Patience
	case routing.First:
		r.recall(g.req.Tenant) // for Redirect
	case routing.Direct:
	default:
		g.reply(call.Answer{}, call.Refuse(api.Unavailable, "%s runs a release that doesn't know forwarding mode %d", r.table.Self, g.wanted.Mode))
		return
	}
	if refusal := r.table.Redirect(g.req.Tenant, g.wanted.Mode); refusal != nil {
		g.reply(call.Answer{}, refusal)
		return
	}
	r.Local.Start(in.Context(), &g.req, g.served)
}

func fail(err error) func(*peer.Request) error { return func(*peer.Request) error { return err } }

// consider takes in what this worker made of the request, and replies or relays. It never blocks.
func (g *forwardedCall) consider(answer call.Answer, err error) {
	route, relay := g.table.Tried(g.req.Tenant, g.wanted.Mode, answer.Route, err)
	if !relay || g.in.Context().Err() != nil {
		g.reply(answer, err)
		return
	}
	g.relay(routing.Attempt{Node: route.Writer, Mode: routing.Direct, Route: route})
}

// relay makes an attempt on behalf of the sender. It never blocks.
func (g *forwardedCall) relay(a routing.Attempt) {
	g.relayed.Inc()
	a.Deadline, g.req.Patience, g.req.Sender = g.deadline, g.deadline-g.Peers.Now(), ""
	g.attempt(g.in.Context(), a, &g.req, g.reply)
}

// reply never blocks.
func (g *forwardedCall) reply(answer call.Answer, err error) {
	if err != nil {
		answer = call.Answer{}
	}
	header, body := g.encodeReply(make([]byte, 0, headerRoom), answer, err)
	if streams(g.req.Op) || !g.in.QuickReply(header, body) {
		g.slowly(result(answer, err))
		return
	}
	g.memoryHolder.Release()
	g.in, g.req.Body = nil, nil
	g.forwardedCalls.Put(g)
}

func result(answer call.Answer, err error) func() (call.Answer, error) {
	return func() (call.Answer, error) { return answer, err }
}

// slowly replies with what work returns, on a goroutine that may block.
func (g *forwardedCall) slowly(work func() (call.Answer, error)) {
	g.in.HandOver(func(in *peer.Request) error {
		defer g.memoryHolder.Release()
		answer, err := work()
		if err != nil {
			answer = call.Answer{}
		}
		reply, body := g.encodeReply(make([]byte, streamPrefix, headerRoom), answer, err)
		if !streams(g.req.Op) {
			if g.req.Op.Pipeline() {
				defer buffer.Release(answer.Body)
			}
			return in.Reply(reply[streamPrefix:], body)
		}
		binary.LittleEndian.PutUint32(reply[1:], uint32(len(reply)-streamPrefix+len(answer.Body)))
		if answer.Rest == nil {
			return in.Reply(reply, answer.Body)
		}
		reply[0] = 1
		for _, part := range [][]byte{reply, answer.Body} { // a copy would be counted nowhere, for as long as the client takes
			if _, err := in.Write(part); err != nil {
				answer.Abandon()
				return err
			}
		}
		return answer.Rest(in)
	})
}
