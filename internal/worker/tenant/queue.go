package tenant

import (
	"context"
	"sync"

	"paddock/internal/base/pace"
)

// A queue runs one job for tenants, behind a gate, and never twice at once for the same tenant.
// A tenant waits in it at most once for each priority, so the open tenants bound its length.
type queue struct {
	*pace.Gate
	job func(*tenant)

	mu    sync.Mutex
	state map[*tenant]place
}

type priority byte

const (
	routine priority = iota + 1
	urgent
)

type place struct {
	wanted  priority // 0 if it isn't waiting
	running bool
}

func newQueue(gate *pace.Gate, job func(*tenant)) *queue {
	return &queue{Gate: gate, job: job, state: map[*tenant]place{}}
}

// push sees to it that the job will start for t after now.
func (q *queue) push(t *tenant, p priority) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if at := q.state[t]; at.wanted < p {
		q.put(t, place{wanted: p, running: at.running})
	}
}

// put gives t a place, and a step if that is to wait. The caller holds the mutex.
func (q *queue) put(t *tenant, at place) {
	q.state[t] = at
	switch at {
	case place{}:
		delete(q.state, t)
	case place{wanted: routine}:
		q.Go(pace.Work{}, func() { q.run(t, routine) })
	case place{wanted: urgent}: // its tenant will soon have to wait for it
		q.Go(pace.Work{Rank: pace.Open, Urgent: true}, func() { q.run(t, urgent) })
	}
}

func (q *queue) run(t *tenant, p priority) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.state[t] != (place{wanted: p}) {
		return // it has since become urgent
	}
	q.put(t, place{running: true})
	q.mu.Unlock()
	q.job(t)
	q.mu.Lock()
	q.put(t, place{wanted: q.state[t].wanted})
}

// A semaphore serves its waiters in order, and lets them give up.
type semaphore chan struct{}

func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) release() { <-s }
