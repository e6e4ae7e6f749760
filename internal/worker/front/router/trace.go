package router

import (
	"fmt"
	"strings"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/slowlog"
)

// maxHops is how many refused attempts a line names: the first, and the last ones.
const maxHops = 8

// A trace is where a request's time went at the worker that received it. Until an attempt is refused
// it allocates nothing.
type trace struct {
	began   time.Duration
	paused  time.Duration // between rounds
	refused int
	hops    []hop // some of those
}

// A hop is one attempt.
type hop struct {
	node       string
	from, upTo time.Duration
	outcome    string
}

func (t *trace) noteRefusal(node string, from, upTo time.Duration, r *call.Refusal) {
	h := hop{node, from, upTo, string(r.Code)}
	if r.Route.Writer != "" {
		h.outcome = "try " + r.Route.Writer
	}
	t.refused++
	t.hops = append(t.hops, h)
	if len(t.hops) > maxHops { // the first stays, as it is often the long one
		t.hops = append(t.hops[:1], t.hops[2:]...)
	}
}

// logIfSlow ends a trace. The node that answered, if one did, was asked at from.
func (r *Router) logIfSlow(t *trace, req *call.Request, node string, from time.Duration, err error) {
	now := r.Peers.Now()
	if !r.slow.Admit(req, now-t.began) {
		return
	}
	attempts, hops := t.refused, t.hops
	if err == nil {
		attempts, hops = attempts+1, append(hops, hop{node, from, now, "answered"})
	}
	var path []string
	for _, h := range hops {
		path = append(path, fmt.Sprintf("%s at %v for %v: %s", h.node, slowlog.Round(h.from-t.began), slowlog.Round(h.upTo-h.from), h.outcome))
	}
	r.slow.Write(req, now-t.began, err, "attempts", attempts, "paused", slowlog.Round(t.paused), "path", strings.Join(path, "; "))
}
