package admit

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
)

// SmallBody is the size up to which a body is charged to a pool of its own. So no tenant's large requests can get
// another's ordinary ones refused.
const SmallBody = 64 << 10

// standingWait is how long a request waits at a gate that is overloaded. A stock client sends its next
// request as soon as it is refused, so only waiting holds it back.
const standingWait = time.Second

var errShed = &call.Refusal{
	Code: api.Overloaded, Message: "the worker gets more requests than it can serve, and the tenant has had its share", Shed: true,
}

// A Guard is a [call.Starter] behind a gate. Only SQL has to pass it, since any other call may be the cure.
type Guard struct {
	Next     call.Starter
	Throttle *Throttle
	Gate     *pace.Gate // one of the Throttle's
	// These, if set, are charged for bodies until they are answered. They have arrived, so they can't wait for that.
	Bodies, SmallBodies *Pool
	// Patience is that of a request that has none of its own. A wait at the gate comes out of it.
	Patience time.Duration

	// Closed, if set, gives any reason to refuse every call.
	Closed func() error
	// Held, if set, says whether a request for the tenant would now wait for a failover or a wake. Such a request would only
	// keep others from its place, so a tenant's first few pass HeldGate instead, if there is one. While the worker is calm, those pass none.
	Held     func(tenant string) bool
	HeldGate *pace.Gate
	// RecentTenants, if set, has a request count as a wake if its tenant has had no answer lately.
	RecentTenants *pace.RecentTenants

	held    counts    // of the requests that wait for a failover or a wake
	ahead   counts    // of those that go first, since they claim the write turn
	started sync.Pool // of *started
}

// A Pass is what one request holds from its admission until it is answered.
type Pass struct {
	turn  pace.Turn
	body  *Claim
	held  *atomic.Int32
	ahead *atomic.Int32
	began time.Time
	gate  *pace.Gate
	rank  pace.Rank
	hash  uint64 // of its tenant
}

// Admit never blocks, and allocates only for a request that is large or has to wait. It refuses the request, lets it go on now,
// or else queues it and calls later, perhaps before it returns. later must not block either. Whoever goes on must call [Guard.Leave].
func (g *Guard) Admit(req *call.Request, p *Pass, later func(refusal error)) (now bool, refusal error) {
	*p = Pass{}
	if g.Closed != nil {
		if why := g.Closed(); why != nil {
			return false, call.Refuse(api.Unavailable, "%v", why)
		}
	}
	if !req.Op.SQL() {
		return true, nil
	}
	if err := g.charge(req, p); err != nil {
		return false, err
	}
	p.hash, p.began = xxhash.Sum64String(req.Tenant), time.Now()
	p.gate, p.rank = g.choose(req.Tenant, p)
	if p.gate == nil {
		return true, nil
	}
	if p.turn, now = p.gate.TryEnter(); !now {
		g.queue(req, p, later)
	}
	return now, nil
}

// choose returns the request's gate, or nil if it needs none, and its rank there.
func (g *Guard) choose(tenant string, p *Pass) (*pace.Gate, pace.Rank) {
	free, rank := int32(freeHeld), pace.Failover
	if g.RecentTenants != nil && !g.RecentTenants.Has(p.hash, p.began) {
		free, rank = freeUnseen, pace.Wake
	} else if g.Held == nil || !g.Held(tenant) {
		return g.Gate, pace.Open
	}
	p.held = g.held.of(p.hash)
	// The surplus counts, or a flood would all commit at once when its tenant opens.
	switch surplus, calm := p.held.Add(1) > free, !g.Throttle.Overloaded(); {
	case surplus && calm:
		return g.Gate, rank
	case surplus:
		return g.Gate, pace.Open // in an overload, a light tenant may have had no answer for that reason alone
	case calm:
		return nil, rank
	}
	return g.HeldGate, rank
}

func (g *Guard) charge(req *call.Request, p *Pass) error {
	pool := g.Bodies
	if len(req.Body) <= SmallBody {
		pool = g.SmallBodies
	}
	if pool == nil || len(req.Body) <= FreeBody {
		return nil
	}
	p.body = pool.Claim(req.Tenant)
	return p.body.Grow(int64(len(req.Body)))
}

func (g *Guard) queue(req *call.Request, p *Pass, later func(error)) {
	if p.gate == g.Gate {
		pace.Clients.Raise(pace.Open)
		g.Throttle.health.NoteQueue()
	}
	g.Throttle.refresh()
	since, patience := p.began, cmp.Or(req.Patience, g.Patience, pace.MaxWait)
	work := pace.Work{Rank: p.rank, Tenant: req.Tenant, Patience: min(patience, pace.MaxWait), UnderWay: req.SQL.InTransaction()}
	// Nobody has checked the baton yet. But a tenant has only one turn, whose holder sends one request at a time.
	if ahead := g.ahead.of(p.hash); req.SQL.HasTurn() && ahead.CompareAndSwap(0, 1) {
		work.Blocking, p.ahead = true, ahead
	}
	work.Throttled = req.Throttled && (p.gate == g.Gate || g.Throttle.Overloaded()) // or its client would hold back open tenants too
	if g.Throttle.health.State().Recovering() {
		// What a failure has held up is the oldest.
		work.Rank, work.InOrder, work.Throttled, work.UnderWay = pace.Open, true, false, work.UnderWay || patience < timing.Hold-timing.Silence
	}
	p.gate.Queue(work, func(turn pace.Turn, admitted bool) {
		if !admitted {
			g.Throttle.health.NoteShed()
			p.release()
			later(errShed)
			return
		}
		p.turn, p.began = turn, time.Now()
		waited := p.began.Sub(since)
		if p.gate == g.Gate {
			g.Throttle.health.NoteWait(waited)
		}
		req.Patience = max(patience-waited, time.Millisecond)
		later(nil)
	})
}

// Leave ends an admitted request, given its answer's StandbyWait and whether it had one. It never blocks, but may let others in.
func (g *Guard) Leave(p *Pass, standbyWait time.Duration, answered bool) {
	outcome := pace.Unfelt
	switch {
	case !answered:
		outcome = pace.Failed
	case standbyWait > 0 && g.Gate == g.Throttle.Writing:
		g.Throttle.note(standbyWait)
	case standbyWait == 0 && p.gate == g.Gate:
		g.Throttle.noteOther(p.began)
	}
	if answered && g.RecentTenants != nil && !p.began.IsZero() {
		g.RecentTenants.Add(p.hash, p.began)
	}
	p.release()
	p.turn.End(outcome)
}

func (p *Pass) release() {
	if p.body.Release(); p.held != nil {
		p.held.Add(-1)
	}
	if p.ahead != nil {
		p.ahead.Store(0)
	}
}

// started is a request that came by [Guard.Start]. Its callbacks are made once.
type started struct {
	Pass
	guard   *Guard
	ctx     context.Context
	req     *call.Request
	done    func(call.Answer, error)
	proceed func(error)
	finish  func(call.Answer, error)
}

// Start implements [call.Starter].
func (g *Guard) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	s, ok := g.started.Get().(*started)
	if !ok {
		s = &started{guard: g}
		s.proceed, s.finish = s.decided, s.answered
	}
	s.ctx, s.req, s.done = ctx, req, done
	if now, err := g.Admit(req, &s.Pass, s.proceed); now || err != nil {
		s.decided(err)
	}
}

func (s *started) decided(refusal error) {
	if refusal != nil {
		s.done(call.Answer{}, refusal)
	} else {
		s.guard.Next.Start(s.ctx, s.req, s.finish)
	}
}

func (s *started) answered(answer call.Answer, err error) {
	s.done(answer, err)
	s.guard.Leave(&s.Pass, answer.StandbyWait, err == nil)
	s.ctx, s.req, s.done = nil, nil, nil
	s.guard.started.Put(s)
}
