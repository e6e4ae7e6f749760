package s3

import (
	"context"
	"errors"
	"strings"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/pace"
)

// A bucket takes only so many reads and writes a second under one prefix, and tells the rest to slow down. A lost zone asks for
// far more. No worker knows its share of those rates, so each finds it as TCP does.

// newHeadGate returns the gate for the reads or the writes of heads. It holds none back until the bucket has refused one.
func newHeadGate() *pace.Gate {
	return pace.NewGate(pace.Config{Limits: pace.Limits{Floor: 1, Usual: maxConnections, Ceiling: maxConnections}, Span: time.Second / 4})
}

// gather comes before the read of a head. Each takeover is checked against one of Paddock's own, by a read that all who wait share.
// While reads queue, those would take most of the rate, so each first waits for company.
func gather(ctx context.Context, gate *pace.Gate, name string) {
	if strings.HasPrefix(name, ".") && gate.Waiting() > 0 {
		ctxtime.Sleep(ctx, gatherFor)
	}
}

const gatherFor = 400 * time.Millisecond

// gatedKey marks the context of a request that its gate repeats, if the bucket asks for fewer.
type gatedKey struct{}

// inTurn makes a request about a name's head. Paddock's own names go first, since terms and every new head wait for them.
// Then comes what ends a takeover, whose tenant's answers are held.
func inTurn(ctx context.Context, gate *pace.Gate, name string, ends bool, request func(context.Context) error) (err error) {
	work := pace.Work{Rank: pace.RankOf(ctx), Blocking: ends}
	if strings.HasPrefix(name, ".") {
		work = pace.Work{Rank: pace.Open, Blocking: true}
	}
	for range retries.Tries(ctx) {
		turn, gone := gate.Await(ctx, work)
		if gone != nil {
			break
		}
		if err = request(context.WithValue(ctx, gatedKey{}, true)); !throttled(err) {
			turn.End(pace.Unfelt)
			return err
		}
		turn.End(pace.Felt)
		work.Blocking = true // it has had its wait
	}
	return errors.Join(err, ctx.Err())
}
