package tenant

import (
	"context"
	"sync"
)

// A queue runs one job for tenants in turn, for a bounded number at once, and never twice at once
// for the same tenant. A tenant waits in it at most once, so the open tenants bound its length.
type queue struct {
	job func(*tenant)

	mu     sync.Mutex
	vacant int // goroutines that may yet be started
	lines  [urgent + 1][]*tenant
	state  map[*tenant]place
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

func newQueue(width int, job func(*tenant)) *queue {
	return &queue{job: job, vacant: width, state: map[*tenant]place{}}
}

// push sees to it that the job will start for t after now.
func (q *queue) push(t *tenant, p priority) {
	q.mu.Lock()
	defer q.mu.Unlock()
	at := q.state[t]
	if at.wanted >= p {
		return
	}
	q.state[t] = place{wanted: p, running: at.running}
	if at.running {
		return
	}
	q.lines[p] = append(q.lines[p], t)
	if q.vacant > 0 {
		q.vacant--
		go func() {
			for t := q.next(nil); t != nil; t = q.next(t) {
				q.job(t)
			}
		}()
	}
}

// next ends the job for done, if that isn't nil, and starts another. Without one, its caller ends.
func (q *queue) next(done *tenant) *tenant {
	q.mu.Lock()
	defer q.mu.Unlock()
	if again := q.state[done].wanted; again != 0 {
		q.state[done], q.lines[again] = place{wanted: again}, append(q.lines[again], done)
	} else {
		delete(q.state, done)
	}
	for p := urgent; p >= routine; p-- {
		for len(q.lines[p]) > 0 {
			t := q.lines[p][0]
			q.lines[p][0], q.lines[p] = nil, q.lines[p][1:]
			if q.state[t] == (place{wanted: p}) { // or else it has since moved to the urgent line
				q.state[t] = place{running: true}
				return t
			}
		}
	}
	q.vacant++
	return nil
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
