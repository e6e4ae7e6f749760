package survivor

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/health"
	"paddock/internal/worker/admit"
)

const (
	statementCost = 500 * time.Microsecond // on average
	coldCost      = 10 * time.Millisecond  // more, for a tenant's first
	standbyTrip   = 2 * time.Millisecond   // which no queue of requests lengthens, since replication goes ahead of them
	// Each open transaction has a connection. Beyond warmConnections, those push pages out, until statements cost thrashing times as much.
	warmConnections, thrashing = 64, 3
	mostUnderWay               = 256
)

// A worker runs its statements in order of arrival, as the loop does. Those of open transactions go first while it is pressed.
type worker struct {
	*admit.Guard
	health *health.Table
	began  time.Time

	mu          sync.Mutex
	random      *rand.Rand
	speed       float64 // the share of its core that it gets
	running     bool
	first, jobs []job
	longestLoop int // how many jobs have waited at once
	cold        map[string]bool
	open        int  // transactions
	lostPartner bool // that falls silent
}

type job struct {
	tenant string
	since  time.Time
	done   func(call.Answer, error)
}

// newWorker returns one that ticks until ctx ends.
func newWorker(ctx context.Context, seed uint64) *worker {
	w := &worker{health: health.New("self", nil), began: time.Now(), random: rand.New(rand.NewPCG(seed, 1)), speed: 1, cold: map[string]bool{}}
	t := admit.NewThrottle(mostUnderWay, w.health, admit.Cores{Behind: w.behind, Contended: func() bool { return false }})
	w.Guard = &admit.Guard{Next: loop{w}, Throttle: t, Gate: t.Writing}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(25 * time.Millisecond) {
			w.health.Beats(1, false, time.Since(w.began))
			w.health.Watch("partner")
			w.change(func() {
				if !w.lostPartner {
					w.health.Hear("partner", health.Heartbeat{Able: true})
				}
			})
		}
	}()
	return w
}

func (w *worker) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *worker) behind() (wait time.Duration) {
	w.change(func() {
		if len(w.jobs) > 0 {
			wait = time.Since(w.jobs[0].since)
		}
	})
	return wait
}

// A loop is what lies behind a worker's gate.
type loop struct{ *worker }

func (l loop) Serve(ctx context.Context, req *call.Request) (call.Answer, error) {
	return call.Wait(ctx, l, req)
}

func (l loop) Start(_ context.Context, req *call.Request, done func(call.Answer, error)) {
	ahead := req.SQL.InTransaction() && l.Throttle.Pressed()
	l.change(func() {
		queue := &l.jobs
		if ahead {
			queue = &l.first
		}
		*queue = append(*queue, job{req.Tenant, time.Now(), done})
		if l.longestLoop = max(l.longestLoop, len(l.jobs)); !l.running {
			l.runNext()
		}
	})
}

// runNext needs the mutex.
func (w *worker) runNext() {
	queue := &w.first
	if len(*queue) == 0 {
		queue = &w.jobs
	}
	if w.running = len(*queue) > 0; !w.running {
		return
	}
	j := (*queue)[0]
	*queue = (*queue)[1:]
	cost := float64(statementCost) * (0.5 + w.random.Float64()) * min(max(float64(w.open)/warmConnections, 1), thrashing)
	if w.cold[j.tenant] {
		cost += float64(coldCost)
		delete(w.cold, j.tenant)
	}
	time.AfterFunc(time.Duration(cost/w.speed), func() {
		time.AfterFunc(standbyTrip, func() { j.done(call.Answer{StandbyWait: standbyTrip}, nil) })
		w.change(w.runNext)
	})
}
