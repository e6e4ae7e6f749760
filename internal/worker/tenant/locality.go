package tenant

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/placement"
)

// This file notes which of a tenant's members its callers are nearest to, so that the balancer can move its writer there.

// drawnFor is how long after its last request a tenant is still worth such a move.
const drawnFor = 30 * time.Second

// callers are where one tenant's requests come from.
type callers struct {
	counts [3]atomic.Int32 // since the last survey: near the first standby, near the second, and the rest
	drawn  atomic.Pointer[string]

	// The survey's.
	standbys [2]string
	pulls    [2]placement.Pull
}

// noteCaller counts an SQL request. A proxy says whether it has found a standby much nearer than the writer.
// Any other caller is taken to be near the worker that it has asked.
func (t *tenant) noteCaller(req *call.Request) {
	const rest = 2
	standbys, near := t.tenure.Members()[1:], -1
	switch {
	case req.Offer.Near:
		near = slices.IndexFunc(standbys, func(m lease.Member) bool { return m.Replica == req.Offer.Replica })
	case req.Sender != "":
		zones := *t.host.zones.Load()
		if zones[req.Sender] == "" {
			return
		}
		near = slices.IndexFunc(standbys, func(m lease.Member) bool { return zones.Share(m.Node, req.Sender) })
	}
	if near < 0 || near >= rest {
		near = rest
	}
	t.callers.counts[near].Add(1)
}

// weighCallers returns the standby that the tenant is drawn to, or "".
func (t *tenant) weighCallers(now time.Duration) (to string) {
	c := &t.callers
	if now-t.used.get() < drawnFor {
		counts := [...]int{int(c.counts[0].Swap(0)), int(c.counts[1].Swap(0)), int(c.counts[2].Swap(0))}
		all, standbys := counts[0]+counts[1]+counts[2], t.tenure.Route().Standbys
		for rank, standby := range standbys[:min(len(standbys), len(c.pulls))] {
			if c.standbys[rank] != standby {
				c.standbys[rank], c.pulls[rank] = standby, placement.Pull{}
			} else if all > 0 {
				c.pulls[rank].Note(counts[rank], all, now)
			}
			if c.pulls[rank].Holds(now) && t.pinned.get() <= now {
				to = standby
			}
		}
	}
	if to != t.drawnTo() {
		c.drawn.Store(new(to))
	}
	return to
}

func (t *tenant) drawnTo() string {
	if to := t.callers.drawn.Load(); to != nil {
		return *to
	}
	return ""
}

func (l *Load) countDrawn(to string, rate float64) {
	if l.Drawn == nil {
		l.Drawn = map[string]placement.Drawn{}
	}
	l.Drawn[to] = placement.Drawn{Tenants: l.Drawn[to].Tenants + 1, CommitsPerS: l.Drawn[to].CommitsPerS + rate}
}

// Follow carries out an order to move tenants to their callers.
func (h *Host) Follow(ctx context.Context, o placement.Order) (moved int) {
	drawn := slices.DeleteFunc(h.movable(), func(r ranked) bool { return r.t.drawnTo() != o.To })
	var rates []float64
	for _, r := range drawn {
		rates = append(rates, r.score)
	}
	var chosen []*tenant
	for _, i := range placement.Followers(rates, o) {
		chosen = append(chosen, drawn[i].t)
	}
	return h.give(ctx, o.To, chosen, shedLimits)
}
