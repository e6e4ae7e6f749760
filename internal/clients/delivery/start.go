package delivery

import (
	"context"
	"net/http"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/mux"
	"paddock/internal/base/pace"
	"paddock/internal/clients/picker"
)

// A Recipient hears how a request has ended. Delivered must not block.
type Recipient interface{ Delivered(Reply, error) }

// Start is [Sender.Send] for SQL, but never blocks. Usually the first attempt goes straight to a shared connection, and is answered
// there, so that no goroutine is needed. In any other case one takes over, from wherever the request has got to.
func (s *Sender) Start(ctx context.Context, r *Request, to Recipient) {
	if s.receive(r); r.mayReachNamesake() {
		go func() { to.Delivered(s.send(ctx, r)) }()
		return
	}
	s.prepare(r)
	h := &r.head
	*h = headStart{sender: s, ctx: ctx, request: r, recipient: to, to: s.firstWay(r)}
	if s.joinsSearch(r, h.to) {
		h.to, r.parks = nil, true
		go h.finish()
	} else if h.place = h.to.tryEnter(r); h.entered {
		h.send(r.began)
	} else {
		h.to.gate.Queue(s.joinLine(h.to.worker, r, false), h.decided)
	}
}

// A headStart is a first attempt that takes its place, and is sent, with nobody waiting for it.
type headStart struct {
	sender    *Sender
	ctx       context.Context
	request   *Request
	recipient Recipient

	to *way // nil once the attempt has ended, or if there was none
	place
	sent bool
	flight
}

// decided ends its wait for a place.
func (h *headStart) decided(turn pace.Turn, admitted bool) {
	h.place = place{turn: turn, entered: admitted, waited: true}
	switch {
	case !admitted || h.ctx.Err() != nil:
		go h.finish()
	case h.sender.hasFailed(h.to.worker):
		go h.leave() // which decides about the next in the queue
	default:
		h.send(time.Now())
	}
}

func (h *headStart) send(now time.Time) {
	h.sent, h.times = true, picker.Times{Sent: now, Due: h.sender.allot(h.request, now)}
	if h.sender.share(h.to, h.request, &h.flight, h) == nil {
		h.sent = false
		go h.finish()
	}
}

// Wake implements [mux.Caller].
func (h *headStart) Wake(call *mux.Call, answer *mux.Answer) {
	h.call = call
	final := answer != nil && answer.Status == http.StatusOK && answer.Stamp == 0
	switch {
	case !final || answer.Condition == lease.Condition{}:
		h.proceed(final)
	case h.questionFor(answer.Condition) == nil || h.question.Open():
		h.proceed(h.question != nil)
	default:
		h.question.Then(h.proceed)
	}
}

// proceed needs no goroutine if there is nothing left to wait for.
func (h *headStart) proceed(ready bool) {
	if ready {
		h.finish()
	} else {
		go h.finish()
	}
}

func (h *headStart) finish() { h.recipient.Delivered(h.sender.send(h.ctx, h.request)) }
