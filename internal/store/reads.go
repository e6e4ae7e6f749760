package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// readLimits bound the reads with which one client starts new work at one group. A call that is given up still
// costs the group its work, so once its queue is as long as callers wait, nothing finishes, and retries keep it so.
// What follows such a read never waits here: the work that is let in is finished.
var readLimits = pace.Limits{Floor: 2, Usual: 64, Ceiling: 1024}

// readPatience leaves a read that gets its turn the time to finish.
const readPatience = timing.StorageCall / 3

// provesDistance is how many equally slow reads in a row, each with little company, show that the delay is no queue.
const provesDistance = 4

// A distance is how long a group's reads take however few of them this client makes. A narrower window gains nothing on that.
type distance struct {
	sooner time.Duration // than slowAfter, from which a read is slow

	mu    sync.Mutex
	least time.Duration
	slow  []time.Duration // towards provesDistance
}

// judge says whether a read that took so long has met a queue, and whether it has just proved a distance.
// few says that it had no more company than the floor allows.
func (d *distance) judge(took time.Duration, answered, few bool) (_ pace.Outcome, proved bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if answered {
		d.least = min(d.least, took)
	}
	if took <= max(slowAfter-d.sooner, d.least*3/2) {
		d.slow = d.slow[:0]
		return pace.Unfelt, false
	}
	if answered && few {
		d.slow = append(d.slow, took)
	}
	if len(d.slow) < provesDistance {
		return pace.Felt, false
	}
	least, most := slices.Min(d.slow), slices.Max(d.slow)
	d.slow = slices.Delete(d.slow, 0, 1)
	if most > least*5/4 || least > timing.GiveUp { // a queue comes and goes, and a store that is any further counts as silent
		return pace.Felt, false
	}
	d.least, d.slow = least, d.slow[:0]
	return pace.Unfelt, true
}

// A readGate is one group's.
type readGate struct {
	*pace.Gate
	distance
	glances distance // that one store has answered
	running atomic.Int64
}

// A glance passes the stores' queues once, where the claim and the publish that follow it each pass them three times.
func newReadGate() *readGate {
	return &readGate{Gate: pace.NewGate(pace.Config{Limits: readLimits}), glances: distance{sooner: slowAfter * 2 / 3}}
}

// readInTurn is for reads that are [storage.Deferrable].
func (c *Client) readInTurn(ctx context.Context, q quorum.Request) (storage.State, error) {
	m := c.known.Load()
	patience, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	gate := c.stores.reads.of(m.Groups[m.Owner[slots.Of(q.Name)]], newReadGate)
	turn, err := gate.Await(patience, pace.Work{Rank: pace.RankOf(ctx)})
	if err != nil {
		return storage.State{}, fmt.Errorf("%w: its group is overloaded", errUnavailable)
	}
	began, few := time.Now(), float64(gate.running.Add(1)) <= readLimits.Floor
	state, err := c.head(ctx, q)
	gate.running.Add(-1)
	usual := &gate.distance
	if q.Op == quorum.Glance && state.Asleep() {
		usual = &gate.glances
	}
	outcome, proved := usual.judge(time.Since(began), err == nil, few)
	if proved {
		gate.Widen(readLimits.Usual / 4) // it was narrowed for nothing
	}
	if outcome == pace.Felt {
		pace.Clients.Raise(pace.Failover) // any would wait in the same queue, so wakes must give way
	}
	turn.End(outcome)
	return state, err
}
