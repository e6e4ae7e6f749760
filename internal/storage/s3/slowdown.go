package s3

import (
	"context"
	"errors"

	"paddock/internal/base/pace"
)

// A bucket takes only so many requests a second under one prefix, and tells the rest to slow down. A lost zone asks for far more.
// No worker knows its share of that rate, so each finds it as TCP does.

// newHeadGate returns the gate for the writes of heads. It holds none back until the bucket has refused one.
func newHeadGate() *pace.Gate {
	return pace.NewGate(pace.Config{Limits: pace.Limits{Floor: 1, Usual: maxConnections, Ceiling: maxConnections}})
}

// gatedKey marks the context of a request that its gate repeats, if the bucket asks for fewer.
type gatedKey struct{}

// inTurn runs the write of a head. One that ends a takeover goes first, since that tenant's answers are held, and its claim would be wasted.
func (s *Storage) inTurn(ctx context.Context, ends bool, write func(context.Context) error) (err error) {
	work := pace.Work{Rank: pace.RankOf(ctx), Blocking: ends}
	for range retries.Tries(ctx) {
		turn, gone := s.headWrites.Await(ctx, work)
		if gone != nil {
			break
		}
		if err = write(context.WithValue(ctx, gatedKey{}, true)); !throttled(err) {
			turn.End(pace.Unfelt)
			return err
		}
		turn.End(pace.Felt)
		work.UnderWay = true // it has had its wait
	}
	return errors.Join(err, ctx.Err())
}
