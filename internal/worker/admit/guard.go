package admit

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/gate"
	"paddock/internal/base/hrana"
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
	Gate     *gate.Gate // one of the Throttle's
	// These, if set, are charged for bodies until they are answered. They have arrived, so they can't wait for that.
	Bodies, SmallBodies *Pool
	// Patience is that of a request that has none of its own. A wait at the gate comes out of it.
	Patience time.Duration

	// Held, if set, says whether a request for the tenant would now wait for a failover or an opening.
	Held func(tenant string) bool
	// Overloaded, if set, is called for each request that has to wait.
	Overloaded func()

	bypassing atomic.Int64 // requests under way
	passes    sync.Pool    // of *pass
}

// A pass is what one request holds until it is answered.
type pass struct {
	guard    *Guard
	ticket   gate.Ticket
	bypassed bool // it wasn't counted, and has no ticket
	body     *Claim
	done     func(call.Answer, error)
	finish   func(call.Answer, error) // p.answer, made once
}

func (g *Guard) newPass(req *call.Request) (*pass, error) {
	p, ok := g.passes.Get().(*pass)
	if !ok {
		p = &pass{guard: g}
		p.finish = p.answer
	}
	pool := g.Bodies
	if len(req.Body) <= SmallBody {
		pool = g.SmallBodies
	}
	if pool == nil || len(req.Body) <= FreeBody {
		return p, nil
	}
	p.body = pool.Claim(req.Tenant)
	return p, p.body.Grow(int64(len(req.Body)))
}

// tryEnter says whether the request may go on without a wait.
func (p *pass) tryEnter(tenant string) (entered bool) {
	g := p.guard
	p.bypassed = g.Held != nil && g.Held(tenant) && g.Throttle.mayBypass(g.bypassing.Load()) && g.Gate.Bypass(tenant)
	if p.bypassed {
		g.bypassing.Add(1)
		return true
	}
	p.ticket, entered = g.Gate.TryEnter()
	return entered
}

// queue calls then once the gate has decided.
func (p *pass) queue(req *call.Request, then func(error)) {
	if p.guard.Overloaded != nil {
		p.guard.Overloaded()
	}
	p.guard.Throttle.refresh()
	since, patience := time.Now(), cmp.Or(req.Patience, p.guard.Patience, gate.MaxWait)
	waiting := gate.Request{Tenant: req.Tenant, Patience: patience, UnderWay: hrana.InTransaction(req.Body), Throttled: req.Throttled}
	p.guard.Gate.Enter(waiting, func(t gate.Ticket, admitted bool) {
		if !admitted {
			p.body.Release()
			then(errShed)
			return
		}
		p.ticket = t
		req.Patience = max(patience-time.Since(since), time.Millisecond)
		then(nil)
	})
}

func (p *pass) leave(answer call.Answer, err error) {
	g := p.guard
	if g.Gate == g.Throttle.Writing && answer.StandbyWait > 0 {
		g.Throttle.note(answer.StandbyWait)
	}
	p.body.Release()
	if p.bypassed {
		g.bypassing.Add(-1)
	} else {
		took := g.Gate.Leave(p.ticket, err == nil)
		if err == nil && answer.StandbyWait == 0 {
			g.Throttle.noteOther(took)
		}
	}
	p.body, p.done = nil, nil
	p.guard.passes.Put(p)
}

func (p *pass) answer(answer call.Answer, err error) {
	p.done(answer, err)
	p.leave(answer, err)
}

// Start implements [call.Starter].
func (g *Guard) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	if !req.Op.SQL() {
		g.Next.Start(ctx, req, done)
		return
	}
	p, err := g.newPass(req)
	if err != nil {
		done(call.Answer{}, err)
		return
	}
	p.done = done
	if p.tryEnter(req.Tenant) {
		g.Next.Start(ctx, req, p.finish)
		return
	}
	p.queue(req, func(err error) {
		if err != nil {
			done(call.Answer{}, err)
		} else {
			g.Next.Start(ctx, req, p.finish)
		}
	})
}
