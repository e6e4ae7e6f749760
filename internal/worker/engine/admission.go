package engine

import (
	"cmp"
	"errors"
	"hash/maphash"
	"math"
	"time"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/fair"
)

// An admission gets a request its place: the write turn, which then belongs to its session, or one of the tenant's reads.
type admission struct {
	x       *executor
	reading bool

	// Its part in the tenant's [beginnings].
	opens   bool
	keyHash uint64 // or 0

	resumeLoans func() // or nil
}

var errMustQueue = errors.New("another request has the write turn")

// enter waits until the request may run. If it would have to wait for the write turn, it returns errMustQueue.
func (a *admission) enter(requests []sqlcall.Request) error {
	if p := &a.x.plan; p.Sketches && !p.Writes { // a borrower can't know which rowids this will reserve
		a.resumeLoans = a.x.db.Recall()
	}
	for {
		if err := a.awaitNewTransaction(); err != nil {
			return err
		}
		if err := a.awaitPlace(requests); err != nil || a.keepPlace() {
			a.x.hasTurn.Store(a.x.turn != noTurn)
			return err
		}
	}
}

func (a *admission) awaitPlace(requests []sqlcall.Request) error {
	x, d, p := a.x, a.x.db, &a.x.plan
	barred := x.req.ReadOnly || x.gone || (x.state.Lost() || x.state.ReadOnly()) && !p.Ends
	switch {
	case (p.Writes || p.Commits && x.state.TriedToWrite() && !x.tx.concurrent()) && !barred:
		return a.takeTurn(requests)
	case x.turn != noTurn:
		return nil
	case p.Open() && p.Reads && !p.ReadOnly() && !p.Concurrent() && !barred && !x.hasRead():
		// A deferred transaction is about to pick its snapshot, and may be unable to write once that is
		// out of date. But it may be only a reader, so it doesn't wait for a writer that stands still.
		p.habit = sqltext.Shape(p.FirstRead)
		if d.habits.OnlyReads(p.habit) {
			break
		}
		err := d.turn.EnterIfMoving(x.ctx, x.deadline(), reservedIdle)
		if err == nil {
			a.noteTurn(reserved)
			return nil
		}
		if !errors.Is(err, fair.ErrTimeout) {
			return d.refusal(&d.turn, err)
		}
	}
	if err := d.reads.Enter(x.ctx, x.deadline()); err != nil {
		return d.refusal(&d.reads, err)
	}
	a.reading = true
	x.glances = x.req.Horizon != nil && !x.req.Cursor && x.stream == nil && !x.state.Inside() && !p.Open() && !p.Writes && !p.Drafts
	return nil
}

func (a *admission) takeTurn(requests []sqlcall.Request) error {
	x := a.x
	if x.turn == noTurn {
		if x.worthRehearsing() {
			x.rehearse(requests)
		}
		if !x.db.turn.TryEnter() {
			return errMustQueue
		}
		x.turnAt = x.engine.now()
	}
	x.turn = writing
	return nil
}

// queue has job done in the write turn, perhaps on another goroutine. The job first calls [admission.gotTurn].
func (a *admission) queue(job fair.Job) error {
	d := a.x.db
	if err := d.turn.Do(a.x.ctx, a.x.deadline(), a.right(), job); err != nil {
		return d.refusal(&d.turn, err)
	}
	return nil
}

// gotTurn says whether the request may run. If not, it has left the turn again.
func (a *admission) gotTurn() bool {
	a.noteTurn(writing)
	if !a.keepPlace() {
		return false
	}
	a.x.hasTurn.Store(true)
	return true
}

// maxContention is the most that one wait counts for, so that a single slow transaction doesn't pass for a queue.
const maxContention = 100 * time.Millisecond

// noteTurn follows a wait for the write turn.
func (a *admission) noteTurn(state turnState) {
	x := a.x
	x.turn, x.turnAt = state, x.engine.now()
	if state == writing {
		x.db.awaitedUntil.Store(int64(x.turnAt + awaitedFor))
	}
	if x.plan.Open() && !x.req.Concurrent {
		x.db.contention.Add(int64(min(x.turnAt-x.req.tab.opened, maxContention)))
	}
}

// TakeContention returns for how long interactive transactions have waited for the write turn since the last call,
// while the tenant's weren't concurrent.
func (d *Database) TakeContention() time.Duration { return time.Duration(d.contention.Swap(0)) }

// Contended says whether any request waits for the write turn.
func (d *Database) Contended() bool { return d.turn.Contended() }

// awaitedFor is how long after one wait for the write turn the next is likely.
const awaitedFor = 50 * time.Millisecond

// awaited says whether a request waits for the write turn, or is likely to before a transaction that has it ends.
func (d *Database) awaited() bool {
	return d.engine.now() < time.Duration(d.awaitedUntil.Load()) || d.turn.Contended()
}

// HasTurn says whether a request that is being served has the write turn. Any goroutine may call it.
func (req *Request) HasTurn() bool { return req.tab.hasTurn.Load() }

// right lets a small commit pass the transactions that wait to begin, since each of those keeps the turn for many round trips.
// One that has read isn't passed, or it might meet a conflict for that.
func (a *admission) right() fair.Right {
	switch p := &a.x.plan; {
	case p.Open() && !a.x.hasRead():
		return fair.Yield
	case !p.Open() && !p.defining && len(a.x.req.Body) <= admit.SmallBody:
		return fair.Pass
	}
	return fair.InOrder
}

// behindAbandoned orders those who wait behind a transaction that has been abandoned. A request that leaves
// nothing open can't be abandoned itself, so it goes first. Once there have been several, a client has probably
// died with more in the queue, and the latest to come is the likeliest to be alive.
func behindAbandoned(several bool) func(a, b fair.Job) int {
	rank := func(job fair.Job) time.Duration {
		switch q, _ := job.(*queued); {
		case q == nil || !q.pipeline.exec.plan.Open():
			return math.MinInt64
		case several:
			return -q.pipeline.req.tab.opened
		}
		return 0
	}
	return func(a, b fair.Job) int { return cmp.Compare(rank(a), rank(b)) }
}

// whileNotReading lends out the request's turn to read during a wait for its client.
func (a *admission) whileNotReading(wait func() error) error {
	d, ctx := a.x.db, a.x.ctx
	defer d.idleCursors.Add(-1)
	if d.idleCursors.Add(1) > maxIdleCursors || !a.reading {
		return wait()
	}
	d.reads.Leave()
	err := wait()
	if err == nil {
		if err = d.reads.Enter(ctx, never()); errors.Is(err, fair.ErrFull) { // it is too late to refuse it
			err = d.reads.EnterFirst(ctx, never())
		}
	}
	a.reading = err == nil
	return d.refusal(&d.reads, err)
}

// leave gives up its turn to read, if it has one.
func (a *admission) leave() {
	if a.reading {
		a.reading = false
		a.x.db.reads.Leave()
	}
}

func (a *admission) startsTransaction() bool { return a.x.plan.Open() && !a.x.state.Inside() }

// awaitNewTransaction holds back a transaction that a move would only cut short.
func (a *admission) awaitNewTransaction() error {
	if !a.startsTransaction() {
		return nil
	}
	resumed, err := a.x.db.streams.mayBegin()
	if resumed == nil || err != nil {
		return err
	}
	return a.x.await(resumed, ErrClosed)
}

// keepPlace follows the wait for a turn to write or read. A new transaction gives that up if a move
// has begun meanwhile. Otherwise any later move waits for it.
func (a *admission) keepPlace() bool {
	if !a.startsTransaction() {
		return true
	}
	if a.opens = a.x.db.streams.begin(); a.opens {
		return true
	}
	if a.reading {
		a.leave()
	} else {
		a.x.leaveTurn()
	}
	return false
}

var keySeed = maphash.MakeSeed()

// awaitFirstSend holds back a resend until it can find the stream that an earlier send may open.
func (a *admission) awaitFirstSend(key []byte) error {
	if len(key) == 0 {
		return nil
	}
	d, hash := a.x.db, maphash.Bytes(keySeed, key)|1 // two keys that share one only take turns
	for {
		ended := d.streams.enterSend(hash)
		if ended == nil {
			a.keyHash = hash
			return nil
		}
		if err := a.x.await(ended, fair.ErrTimeout); err != nil {
			return d.refusal(&d.turn, err)
		}
	}
}

// end follows every request, once a stream holds its session, if one does.
func (a *admission) end() {
	if a.resumeLoans != nil {
		a.resumeLoans()
	}
	if a.opens || a.keyHash != 0 {
		a.x.db.streams.endBeginning(a.opens, a.keyHash)
	}
}
