package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/store/slots"
)

// uploadLimits bound one client's uploads to one group. Its stores pass each file on over the same
// network, so once the workers fill that, no upload succeeds, and their retries keep it full.
// With a thousand workers, even one upload each can be too many.
var uploadLimits = pace.Limits{Floor: 1.0 / 16, Usual: 2, Ceiling: 64}

// Unhurried uploads are small, and spend their time waiting for each other. So they have a gate of their own.
var unhurriedLimits = pace.Limits{Floor: 1.0 / 4, Usual: 16, Ceiling: 64}

const unhurriedBytes = 64 << 10

type uploadGate struct {
	*pace.Gate
	stored atomic.Int64 // how many uploads have succeeded
}

func (s *stores) uploadGate(group []string, q *request) *uploadGate {
	gates, limits := &s.uploads, uploadLimits
	if q.unhurried {
		gates, limits = &s.unhurried, unhurriedLimits
	}
	return gates.of(group, func() *uploadGate { return &uploadGate{Gate: pace.NewGate(pace.Config{Limits: limits})} })
}

// upload is [Client.retry] with a turn at the group's gate for each try. A narrow gate passes only a few uploads in a call's time.
// One that has spent most of that behind others which were stored has met no failure, so it gets the time again.
func (c *Client) upload(ctx context.Context, q *request, send func(_ context.Context, group []string, patience time.Duration) error) error {
	for {
		var behindOthers time.Duration
		err := c.retry(ctx, func(patience context.Context, m *slots.Map) error {
			group := m.Groups[m.Owner[slots.Of(q.name)]]
			gate := c.stores.uploadGate(group, q)
			queuedAt, stored := time.Now(), gate.stored.Load()
			turn, err := gate.Await(patience, pace.Work{Rank: pace.RankOf(ctx)})
			if gate.stored.Load() > stored {
				behindOthers += time.Since(queuedAt)
			}
			if err != nil {
				return fmt.Errorf("%w: earlier uploads are slow", errUnavailable)
			}
			// However long it waited, an upload that has its turn gets the time to finish.
			attempt, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			began := time.Now()
			if err = send(attempt, group, uploadPatience(gate.Gate)); err == nil {
				gate.stored.Add(1)
			}
			turn.End(uploadOutcome(q, time.Since(began), !final(err) && !errors.Is(err, errElsewhere) && ctx.Err() == nil))
			return err
		})
		if final(err) || ctx.Err() != nil || behindOthers < callTimeout/2 {
			return err
		}
	}
}

const congestedPatience = 4 * time.Second

// uploadPatience is how long an upload keeps to one store. On a full network every store seems slow, and
// a copy to the next would only add to that.
func uploadPatience(gate *pace.Gate) time.Duration {
	if gate.Size() < uploadLimits.Usual {
		return congestedPatience
	}
	return 0
}

// uploadOutcome judges by the upload's own time, since one worker's clients can't show what a whole fleet does to a group.
func uploadOutcome(q *request, took time.Duration, failed bool) pace.Outcome {
	switch {
	case failed:
		return pace.Failed
	case took > q.allowance():
		return pace.Felt
	}
	return pace.Unfelt
}
