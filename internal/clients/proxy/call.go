package proxy

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/loop"
	"paddock/internal/base/mux"
	"paddock/internal/base/patience"
	"paddock/internal/base/timing"
	"paddock/internal/clients/delivery"
)

// A clientCall is one request for SQL on its way through the proxy, however it has come.
type clientCall struct {
	delivery.Request
	proxy      *Proxy
	from       httpconn.Peer
	sentBefore bool // the client has given it a key
	byPaddock  bool // and a stamp or a clock, as Paddock's own clients do
	rest       tail
	to         mux.Answerer
}

func (p *Proxy) prepare(e *clientCall, in mux.Request[[]byte]) {
	e.proxy, e.Kind, e.Method, e.Patience, e.Tag = p, delivery.Pipeline, http.MethodPost, cmp.Or(in.Patience, patience.OfToken(in.Token)), in.Tag.Named()
	e.Token, e.Key, e.Stamp, e.sentBefore = string(in.Token), string(in.Key), string(in.Stamp), len(in.Key) > 0
	e.User, e.byPaddock = string(in.User), e.sentBefore && (len(in.Stamp) > 0 || in.Clock.Known())
	if e.Tenant = string(in.Tenant); in.Cursor {
		e.Kind = delivery.Cursor
	}
	e.rest, e.Tail = tail{answers: p.answers, tenant: e.TenantKey()}, &e.rest
}

// check says why a request that has been read isn't to be passed on.
func (e *clientCall) check(from httpconn.Peer) error {
	// No worker could tell that the request is stale, as all are that a paused proxy finds when it wakes.
	// A client with no key may have closed only its own half, as netcat does.
	if e.from = from; e.sentBefore && from.HungUp() {
		return api.Errorf(api.Unavailable, "the client has closed its connection, so this send wasn't passed on")
	}
	if err := api.CheckUnambiguous(e.Tenant); err != nil && !e.byPaddock { // a worker would take it for the proxy's own
		return err
	}
	if err := e.proxy.answers.check(e.rest.tenant); err != nil && !e.SQL.InTransaction() {
		return err
	}
	return nil
}

// settle takes what came of sending the request. Every answer passes here before its client sees any of it.
func (e *clientCall) settle(reply *delivery.Reply, err error) error {
	e.proxy.metrics.observe(&e.Request)
	switch {
	case err != nil:
		e.rest.Reset()
		return err
	case e.rest.dropped:
		return fmt.Errorf("%w: %w", delivery.ErrOutcomeUnknown, errDropped)
	case e.rest.size() > 0:
		reply.Stream, reply.Length = e.rest.after(reply.Body), int64(len(reply.Body))+e.rest.size()
	}
	if body := hrana.Disown(e.SQL, reply.Body, e.from); body != nil {
		go e.proxy.disown(&delivery.Request{Kind: delivery.Pipeline, Method: http.MethodPost, Tenant: e.Tenant, Token: e.Token, Body: body})
	}
	reply.ID = e.Tag.ID
	reply.WriterURL, reply.StandbyURLs = "", "" // so that a client that would go there stays with the proxy
	return nil
}

// disown sends what [hrana.Disown] has made. If that fails, the transaction times out as any silent one does.
func (p *Proxy) disown(r *delivery.Request) {
	ctx, cancel := context.WithTimeout(context.Background(), timing.Hold)
	defer cancel()
	_, _ = p.sender.Send(ctx, r)
}

// refuse returns the answer to a request that has failed. unread, if not nil, follows its Body.
func (e *clientCall) refuse(err error, clock int64, unread io.Reader) mux.Answer {
	refusal, maybeApplied := refusalFor(err)
	// It refuses mostly for want of a worker, so it doesn't ask for a rollback, and claims none.
	why := hrana.Refusal{Code: string(refusal.Code), Message: refusal.Message, MaybeApplied: maybeApplied || e.sentBefore}
	e.proxy.metrics.refusals.WithLabelValues(why.Code).Inc()
	if answer, ok := hrana.Abort(e.Body, unread, e.Kind == delivery.Cursor, why); ok {
		return mux.Answer{Status: http.StatusOK, Body: answer, ID: e.Tag.ID}
	}
	answer := mux.Refuse(refusal, clock)
	answer.ID = e.Tag.ID
	return answer
}

var clientCalls = sync.Pool{New: func() any { return &clientCall{Request: delivery.Request{Room: make([]byte, answerRoom)}} }}

// start begins a request that has arrived whole. It never blocks.
func (p *Proxy) start(ctx context.Context, from httpconn.Peer, in mux.Request[[]byte], to mux.Answerer) {
	e := clientCalls.Get().(*clientCall)
	p.prepare(e, in)
	e.Body, e.SQL, e.to = append(e.Body, in.Body...), hrana.ReadHeader(in.Body), to
	if err := e.check(from); err != nil {
		to.Answer(e.refuse(err, 0, nil))
	} else {
		p.sender.Start(ctx, &e.Request, e)
	}
}

// Delivered implements [delivery.Recipient].
func (e *clientCall) Delivered(reply delivery.Reply, err error) {
	switch err = e.settle(&reply, err); {
	case err != nil:
		e.to.Answer(e.refuse(err, reply.Stamp, nil))
	case reply.Stream != nil:
		go stream(reply, e.to)
	default:
		if hrana.IsAwaited(reply.Body) {
			loop.Expect()
		}
		e.to.Answer(reply.Answer)
		if !e.Lent && cap(e.Body) <= smallBody {
			*e = clientCall{Request: delivery.Request{Body: e.Body[:0], Room: e.Room}}
			clientCalls.Put(e)
		}
	}
}

// An answer that may be in its client call's room must be copied before that is used again.
const _ = uint(mux.MaxCopied - answerRoom)

func stream(reply delivery.Reply, to mux.Answerer) {
	defer reply.Stream.Close()
	reply.Body = nil
	to.AnswerFrom(reply.Answer, reply.Stream, reply.Length)
}
