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

// Start is [Sender.Send], but never blocks. Usually the first attempt goes straight to a shared connection, and is answered
// there, so that no goroutine is needed. In any other case one takes over, from wherever the request has got to.
func (s *Sender) Start(ctx context.Context, r *Request, to Recipient) {
	r.Arrived = time.Now()
	r.began = r.Arrived
	r.head = headStart{sender: s, ctx: ctx, request: r, recipient: to}
	if r.mayReachNamesake() || !r.head.begin() {
		r.head = headStart{}
		go func() { to.Delivered(s.send(ctx, r)) }()
	}
}

// A headStart is a first attempt that was sent with nobody waiting for it.
type headStart struct {
	sender    *Sender
	ctx       context.Context
	request   *Request
	recipient Recipient

	to   *way // nil once the attempt has ended, or if there was none
	turn pace.Turn
	flight
}

// begin says whether it has sent the request.
func (h *headStart) begin() bool {
	s, r := h.sender, h.request
	if h.to = s.wayTo(s.workers.Pick(r.Writer), r); !h.to.direct {
		return false
	}
	s.prepare(r)
	entered := r.urgent
	if !entered {
		h.turn, entered = h.to.gate.TryEnter()
	}
	if !entered {
		return false
	}
	h.times = picker.Times{Sent: r.began, Due: s.allot(r, r.began)}
	if s.share(h.to, r, &h.flight, h) != nil {
		return true
	}
	if !r.urgent {
		h.turn.End(pace.Unfelt)
	}
	return false
}

// Wake implements [mux.Caller].
func (h *headStart) Wake(call *mux.Call, answer *mux.Answer) {
	h.call = call
	final := answer != nil && answer.Status == http.StatusOK && answer.Stamp == 0
	switch {
	case !final || answer.Condition == lease.Condition{}:
		h.proceed(final)
	case h.question == nil || h.questionFor(answer.Condition).Open():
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

func (h *headStart) finish() { h.recipient.Delivered(h.sender.retry(h.ctx, h.request)) }
