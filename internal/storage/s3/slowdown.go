package s3

import (
	"context"
	"sync/atomic"

	"paddock/internal/base/pace"
)

// A bucket takes only so many requests a second under one prefix, and tells the rest to slow down. A lost zone asks for far more.
// No worker knows its share of that rate, so each finds it as TCP does.

// A headGate bounds one kind of request about heads. It holds none back until the bucket has refused one.
type headGate struct {
	*pace.Gate
	refusals atomic.Uint64
}

func newHeadGate() *headGate {
	return &headGate{Gate: pace.NewGate(pace.Config{Limits: pace.Limits{Floor: 1, Usual: maxConnections, Ceiling: maxConnections}})}
}

type refusalsKey struct{}

// pass runs a request, with its retries and its hedge, in its turn. One that completes a takeover goes first, since
// that tenant's answers are held, and its claim would be wasted.
func (g *headGate) pass(ctx context.Context, completes bool, request func(context.Context) error) error {
	turn, err := g.Await(ctx, pace.Work{Rank: pace.RankOf(ctx), Blocking: completes})
	if err != nil {
		return err
	}
	before, outcome := g.refusals.Load(), pace.Unfelt
	err = request(context.WithValue(ctx, refusalsKey{}, &g.refusals))
	if g.refusals.Load() != before {
		outcome = pace.Felt
	}
	turn.End(outcome)
	return err
}

// noteSlowDown tells a request's gate, if it has one, of an error that asks for fewer requests.
func noteSlowDown(ctx context.Context, err error) {
	if refusals, gated := ctx.Value(refusalsKey{}).(*atomic.Uint64); gated && throttled(err) {
		refusals.Add(1)
	}
}
