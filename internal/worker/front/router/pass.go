package router

import (
	"bytes"
	"context"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
)

// An experiment, for measuring only: a standby answers a receiving worker that isn't one. A lost message
// leaves the call to its deadline, and a call's number is good for only one connection.

func (g *guest) pass(standby string, header, body []byte) {
	g.Peers.Send(standby, peer.Pass, wire.Uint(wire.Bytes(wire.Bytes(nil, g.in.From), g.req.Tenant), uint64(g.in.Detach())), header, body)
}

func (r *Router) onPass(writer string, batch [][]byte) {
	for _, b := range batch {
		in := wire.NewReader(bytes.Clone(b))
		receiver, tenant, id := in.Text(), in.Text(), in.Uint()
		go func() {
			answer, err := call.DecodeReply(in.Rest(), lease.Route{})
			if err == nil {
				answer, err = r.finish(context.Background(), writer, tenant, answer)
			}
			r.Peers.Send(receiver, peer.Passed, call.AppendReplyHeader(wire.Uint(wire.Bytes(nil, writer), id), answer, err), answer.Body)
		}()
	}
}

func (r *Router) onPassed(_ string, batch [][]byte) {
	for _, b := range batch {
		in := wire.NewReader(b)
		r.Peers.Resolve(in.Text(), uint32(in.Uint()), in.Rest())
	}
}
