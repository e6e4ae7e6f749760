package engine

import (
	"cmp"
	"errors"
	"math"
	"time"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/fair"
)

// admit waits until the request may run: in the write turn, or as one of the tenant's reads.
func (r *run) admit() error {
	for {
		if err := r.awaitNewTransaction(); err != nil {
			return err
		}
		if err := r.awaitPlace(); err != nil || r.keepPlace() {
			r.req.tab.hasTurn.Store(r.turn != noTurn)
			return err
		}
	}
}

func (r *run) awaitPlace() error {
	d, p := r.db, &r.plan
	barred := r.req.ReadOnly || r.gone || (r.state.Lost() || r.state.ReadOnly()) && !p.Ends
	switch {
	case (p.Writes || p.Commits && r.state.TriedToWrite() && !r.tx.concurrent()) && !barred:
		return r.takeTurn()
	case r.turn != noTurn:
		return nil
	case p.Open() && p.Reads && !p.ReadOnly() && !p.Concurrent() && !barred && !r.hasRead():
		// A deferred transaction is about to pick its snapshot, and may be unable to write once that is
		// out of date. But it may be only a reader, so it doesn't wait for a writer that stands still.
		p.habit = sqltext.Shape(p.FirstRead)
		if d.habits.onlyReads(p.habit) {
			break
		}
		err := d.turn.EnterIfMoving(r.ctx, r.deadline(), reservedIdle)
		if err == nil {
			r.turn, r.turnAt = reserved, r.engine.now()
			r.noteContention()
			return nil
		}
		if !errors.Is(err, fair.ErrTimeout) {
			return d.refusal(&d.turn, err)
		}
	}
	if err := d.reads.Enter(r.ctx, r.deadline()); err != nil {
		return d.refusal(&d.reads, err)
	}
	r.reading = true
	r.glances = r.req.Horizon != nil && !r.req.Cursor && r.stream == nil && !r.state.Inside() && !p.Open() && !p.Writes && !p.Drafts
	return nil
}

// maxContention is the most that one wait counts for, so that a single slow transaction doesn't pass for a queue.
const maxContention = 100 * time.Millisecond

// noteContention follows a wait for the write turn.
func (r *run) noteContention() {
	if r.plan.Open() && !r.req.Concurrent {
		r.db.contention.Add(int64(min(r.turnAt-r.req.tab.opened, maxContention)))
	}
}

// TakeContention returns for how long interactive transactions have waited for the write turn since the last call,
// while the tenant's weren't concurrent.
func (d *Database) TakeContention() time.Duration { return time.Duration(d.contention.Swap(0)) }

// Contended says whether any request waits for the write turn.
func (d *Database) Contended() bool { return d.turn.Contended() }

// HasTurn says whether a request that is being served has the write turn. Any goroutine may call it.
func (req *Request) HasTurn() bool { return req.tab.hasTurn.Load() }

func (r *run) leaveTurn(d *Database) {
	r.req.tab.hasTurn.Store(false)
	r.holdings.leaveTurn(d)
}

// whileNotReading lends out the run's turn to read during a wait for its client.
func (r *run) whileNotReading(wait func() error) error {
	d := r.db
	defer d.idleCursors.Add(-1)
	if d.idleCursors.Add(1) > maxIdleCursors || !r.reading {
		return wait()
	}
	d.reads.Leave()
	err := wait()
	if err == nil {
		if err = d.reads.Enter(r.ctx, never()); errors.Is(err, fair.ErrFull) { // it is too late to refuse it
			err = d.reads.EnterFirst(r.ctx, never())
		}
	}
	r.reading = err == nil
	return d.refusal(&d.reads, err)
}

var errMustQueue = errors.New("another request has the write turn")

func (r *run) takeTurn() error {
	if r.turn == noTurn {
		if r.worthRehearsing() {
			r.rehearse()
		}
		if !r.db.turn.TryEnter() {
			return errMustQueue
		}
		r.turnAt = r.engine.now()
	}
	r.turn = writing
	return nil
}

func (r *run) deadline() time.Time {
	if r.req.Deadline.IsZero() {
		return time.Now().Add(8 * time.Second)
	}
	return r.req.Deadline
}

// A queuedRun is a request that proceeds once it has the write turn, perhaps on another goroutine.
type queuedRun struct {
	run   *run
	reply reply // its body is where to put the answer, until then
	err   error
	kept  bool // see [run.keepPlace]
}

func (q *queuedRun) Do() {
	q.run.turn, q.run.turnAt = writing, q.run.engine.now()
	q.run.noteContention()
	if q.kept = q.run.keepPlace(); q.kept {
		q.run.req.tab.hasTurn.Store(true)
		q.reply, q.err = q.run.proceed(q.reply.body)
	}
}

// behindAbandoned orders those who wait behind a transaction that has been abandoned. A request that leaves
// nothing open can't be abandoned itself, so it goes first. Once there have been several, a client has probably
// died with more in the queue, and the latest to come is the likeliest to be alive.
func behindAbandoned(several bool) func(a, b fair.Job) int {
	rank := func(job fair.Job) time.Duration {
		switch q, _ := job.(*queuedRun); {
		case q == nil || !q.run.plan.Open():
			return math.MinInt64
		case several:
			return -q.run.req.tab.opened
		}
		return 0
	}
	return func(a, b fair.Job) int { return cmp.Compare(rank(a), rank(b)) }
}

// right lets a small commit pass the transactions that wait to begin, since each of those keeps the turn for many round trips.
// One that has read isn't passed, or it might meet a conflict for that.
func (r *run) right() fair.Right {
	switch p := &r.plan; {
	case p.Open() && !r.hasRead():
		return fair.Yield
	case !p.Open() && !p.defining && len(r.req.Body) <= admit.SmallBody:
		return fair.Pass
	}
	return fair.InOrder
}

func (r *run) queue(dst []byte) (reply, error) {
	r.queued = queuedRun{run: r, reply: reply{body: dst}}
	if refused := r.db.turn.Do(r.ctx, r.deadline(), r.right(), &r.queued); refused != nil {
		r.leave()
		return reply{}, r.db.refusal(&r.db.turn, refused)
	}
	if r.queued.kept {
		return r.queued.reply, r.queued.err
	}
	if err := r.awaitNewTransaction(); err != nil {
		r.leave()
		return reply{}, err
	}
	return r.queue(dst)
}
