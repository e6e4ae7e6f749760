// Package fair makes one tenant's requests take turns, in order of arrival. Package admit shares a
// worker between tenants.
package fair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/crew"
	"paddock/internal/base/loop"
)

// The reasons for which a Queue turns a caller away.
var (
	ErrFull    = errors.New("too many are waiting")
	ErrSwamped = errors.New("more come than can be served")
	ErrTimeout = errors.New("the wait was too long")
	ErrClosed  = errors.New("the queue is closed")
)

// A Queue admits a fixed number of holders, in order of arrival, but for the jobs that [Pass].
type Queue struct {
	Holders, Waiters int   // the most of each; set before use
	Crew             *Crew // for Do

	mu               sync.Mutex
	held             int
	waiting          []*waiter
	free             []*waiter
	moves            atomic.Uint64 // places handed on
	closed           bool
	overtakingBudget overtakingBudget
	backlog          backlog

	working *waiter // whose job the crew is doing
	left    bool    // that job has called Leave
}

// A Crew does the jobs of those who wait in any number of queues.
type Crew = crew.Crew[*Queue]

// NewCrew returns a Crew, which the caller dismisses.
func NewCrew() *Crew { return crew.New((*Queue).work) }

// A Job is what a caller would do once it is a holder.
type Job interface{ Do() }

type waiter struct {
	verdict chan error
	timer   *time.Timer
	job     Job
	ticket
}

// maxFree is how many waiters a queue keeps for its next callers.
const maxFree = 64

// How a caller waits.
type manner struct {
	first    bool
	patience time.Duration
	job      Job
	right    Right
}

// Enter waits until the caller is a holder. After any error it is not.
func (q *Queue) Enter(ctx context.Context, deadline time.Time) error {
	return q.enter(ctx, deadline, manner{patience: time.Hour})
}

// EnterFirst is Enter, ahead of all who are waiting and however many they are.
func (q *Queue) EnterFirst(ctx context.Context, deadline time.Time) error {
	return q.enter(ctx, deadline, manner{patience: time.Hour, first: true})
}

// EnterIfMoving is Enter, but also times out once the queue has stood still for between one and
// two times patience. The caller must [Yield].
func (q *Queue) EnterIfMoving(ctx context.Context, deadline time.Time, patience time.Duration) error {
	return q.enter(ctx, deadline, manner{patience: patience, right: Yield})
}

// Do is Enter and then job, for a queue of one holder. The job may Leave, as its last act.
//
// Jobs that had to wait run back to back on one goroutine. Waking each caller in turn would leave
// the place unused until it is scheduled, and move the work to a core with a cold cache.
func (q *Queue) Do(ctx context.Context, deadline time.Time, right Right, job Job) error {
	return q.enter(ctx, deadline, manner{patience: time.Hour, job: job, right: right})
}

// TryEnter is Enter if that needs no wait.
func (q *Queue) TryEnter() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.admit()
}

func (q *Queue) admit() bool {
	if q.closed || q.held == q.Holders {
		return false
	}
	q.held++
	return true
}

func (q *Queue) enter(ctx context.Context, deadline time.Time, m manner) error {
	w, err := q.join(deadline, m)
	if w == nil {
		if err == nil && m.job != nil {
			m.job.Do()
		}
		return err
	}
	defer q.keep(w)
	loop.Block()
	for {
		moves := q.moves.Load()
		w.timer.Reset(min(time.Until(deadline), m.patience))
		select {
		case err := <-w.verdict:
			return err
		case <-ctx.Done():
			return q.giveUp(w, ctx.Err())
		case <-w.timer.C:
			if q.moves.Load() == moves || time.Until(deadline) <= 0 {
				return q.giveUp(w, ErrTimeout)
			}
		}
	}
}

// join returns a waiter only if the caller has to wait.
func (q *Queue) join(deadline time.Time, m manner) (w *waiter, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.closed:
		return nil, ErrClosed
	case q.admit():
		return nil, nil
	case len(q.waiting) >= q.Waiters && !m.first:
		return nil, ErrFull
	}
	at, now := len(q.waiting), time.Now()
	switch {
	case at == 0:
		q.overtakingBudget, q.backlog = overtakingBudget{since: now}, backlog{movedAt: now}
	case m.first:
		at = 0
	case q.Holders == 1 && q.backlog.refuses(m.right, now, deadline):
		return nil, ErrSwamped
	}
	if last := len(q.free) - 1; last >= 0 {
		w, q.free = q.free[last], q.free[:last]
	} else {
		w = &waiter{verdict: make(chan error, 1), timer: time.NewTimer(m.patience)}
	}
	w.job, w.ticket = m.job, q.backlog.join(m.right)
	q.waiting = slices.Insert(q.waiting, at, w)
	return w, nil
}

// keep takes back a waiter that has had its verdict.
func (q *Queue) keep(w *waiter) {
	w.timer.Stop()
	q.mu.Lock()
	defer q.mu.Unlock()
	w.job = nil
	if len(q.free) < maxFree {
		q.free = append(q.free, w)
	}
}

func (q *Queue) giveUp(w *waiter, why error) error {
	q.mu.Lock()
	if i := slices.Index(q.waiting, w); i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
		q.backlog.leave(w.ticket)
		w.verdict <- why
	}
	q.mu.Unlock()
	return <-w.verdict
}

// Leave gives a holder's place to whoever is next.
func (q *Queue) Leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.working != nil {
		q.left = true
		return
	}
	q.handOn()
	if q.working != nil {
		q.Crew.Go(q)
	}
}

// handOn passes a place on. If that is to a waiter with a job, it sets working.
func (q *Queue) handOn() {
	if len(q.waiting) == 0 {
		q.held--
		return
	}
	q.moves.Add(1)
	now := time.Now()
	at := q.overtakingBudget.choose(q.waiting, now)
	next := q.waiting[at]
	q.backlog.serve(next.ticket, now)
	copy(q.waiting[1:], q.waiting[:at])
	q.waiting[0] = nil
	if len(q.waiting) > 1 {
		q.waiting = q.waiting[1:]
	} else {
		q.waiting = q.waiting[:0] // which keeps its room
	}
	if next.job != nil {
		q.working = next
	} else {
		next.verdict <- nil
	}
}

func (q *Queue) work() {
	for next := q.working; next != nil; {
		w := next
		w.job.Do()
		q.mu.Lock()
		q.working = nil
		if q.left {
			q.left = false
			q.handOn()
		}
		next = q.working
		q.mu.Unlock()
		w.verdict <- nil
	}
}

// Abandon is for a holder that has vanished, and is about to be made to leave. Its time says nothing of the queue's pace.
// Those who wait now are reordered by their jobs, which may be nil. Equals keep their order.
func (q *Queue) Abandon(compare func(a, b Job) int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.backlog.movedAt = time.Now()
	slices.SortStableFunc(q.waiting, func(a, b *waiter) int { return compare(a.job, b.job) })
}

// Contended says whether anyone is waiting.
func (q *Queue) Contended() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting) > 0
}

// Close turns away all who wait, now or later.
func (q *Queue) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, w := range q.waiting {
		w.verdict <- ErrClosed
	}
	q.waiting, q.closed = nil, true
}
