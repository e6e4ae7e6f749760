package router

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
	"paddock/internal/worker/front/router/routing"
)

// A forwarded message starts with a [routing.Mode], or else with one of these.
const (
	locate routing.Mode = 0x80 + iota // only asks who writes the tenant
	onward                            // is for a relay: see [appendAttempt]
)

// headerRoom holds the header of most requests and replies.
const headerRoom = 128

// streams says whether an operation's answer may have a rest. Its reply is then one byte that says
// whether it does, the length of the reply's header and body, those two, and the rest.
func streams(op call.Op) bool { return op == call.Cursor || op == call.Export }

const streamPrefix = 5

const (
	// firstPiece is as much as is read ahead of an answer that has a rest. It holds any header. What follows stays with
	// the writer, which counts it, until the client takes it.
	firstPiece = 16 << 10
	// freeReply is the size up to which a whole answer to such an operation arrives without a claim on memory.
	freeReply = 256 << 10
)

// unanswered is for a call that has brought no reply.
func unanswered(node string, err error) *call.Refusal {
	if errors.Is(err, peer.ErrNotSent) {
		return call.Refuse(api.Unavailable, "%s can't be reached: %v", node, err)
	}
	return call.Refuse(api.OutcomeUnknown, "no answer from %s: %v", node, err)
}

// exchange makes one call. Once that is sent, only the reply can say that it never ran (E4). So no error
// of this worker's own keeps its chain, where a code would pass for such a promise. An answer with a condition still needs [Router.finish].
func (r *Router) exchange(ctx context.Context, a routing.Attempt, req *call.Request, budget peer.Budget) (call.Answer, error) {
	node := a.Node
	header, body := encodeAttempt(a, req)
	if !streams(req.Op) {
		reply, err := r.Peers.CallWithin(ctx, req.Room, budget, node, peer.Forward, header, body)
		return decodeReply(a, reply, err)
	}
	kind := peer.Forward
	if req.Op == call.Export {
		kind = peer.ForwardBulk
	}
	stream, err := r.Peers.Stream(ctx, node, kind, header, body)
	if err != nil {
		return call.Answer{}, unanswered(node, err)
	}
	answer, err := readStream(ctx, node, stream, budget)
	return then(answer, func() { _ = stream.Close() }), err
}

func decodeReply(a routing.Attempt, reply []byte, err error) (call.Answer, error) {
	if err != nil {
		return call.Answer{}, unanswered(a.Node, err)
	}
	answer, err := call.DecodeReply(reply, a.Route)
	if err == nil && a.Mode&packed != 0 {
		answer.Body, err = unpack(answer.Body)
	}
	return answer, err
}

// finish does this worker's part of the wait for an answer that the writer has delegated to it (C8).
func (r *Router) finish(ctx context.Context, writer, tenant string, answer call.Answer) (call.Answer, error) {
	proof := make(chan error, 1)
	r.Finish(tenant, writer, answer.Condition, func(err error) { proof <- err })
	select {
	case err := <-proof:
		return finished(writer, answer, err)
	case <-ctx.Done():
		return finished(writer, answer, ctx.Err())
	}
}

func finished(writer string, answer call.Answer, err error) (call.Answer, error) {
	if err != nil {
		return call.Answer{}, call.Refuse(api.OutcomeUnknown, "no proof of the answer from %s: %v", writer, err)
	}
	answer.Condition = lease.Condition{}
	return answer, nil
}

func readStream(ctx context.Context, node string, stream io.Reader, budget peer.Budget) (call.Answer, error) {
	var prefix [streamPrefix]byte
	if _, err := io.ReadFull(stream, prefix[:]); err != nil {
		return call.Answer{}, unanswered(node, err)
	}
	size := binary.LittleEndian.Uint32(prefix[1:])
	if size > peer.MaxReply {
		return call.Answer{}, wire.ErrMalformed
	}
	hasRest := prefix[0] != 0
	if hasRest {
		size = min(size, firstPiece)
	} else if size > freeReply && budget != nil {
		if err := budget.Reserve(ctx, int(size)); err != nil {
			return call.Answer{}, unanswered(node, err)
		}
	}
	reply := make([]byte, size)
	if _, err := io.ReadFull(stream, reply); err != nil {
		return call.Answer{}, unanswered(node, err)
	}
	answer, err := call.DecodeReply(reply, lease.Route{})
	if err == nil && hasRest {
		answer.Rest = func(w io.Writer) error {
			_, err := io.Copy(w, stream)
			return err
		}
	}
	return answer, err
}
