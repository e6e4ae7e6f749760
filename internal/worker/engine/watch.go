package engine

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
)

const (
	slowAfter  = 10 * time.Millisecond
	maxSlowest = 10
	maxShown   = 400 // bytes of a statement
)

var errCancelled = sqlite.Imposed("SQLITE_INTERRUPT", "an operator cancelled the request")

// ErrCancelled refuses a cancelled request that can't be answered. Nobody may attempt it again.
var ErrCancelled = api.Errorf(api.Conflict, "an operator cancelled the request, and nothing of it was applied")

// Cancelled says whether an operator has been told that the request is cancelled. It has then changed nothing.
func (req *Request) Cancelled() bool { return req.tab.cancelled }

// A watch is what an operator can see of a Database. Only long requests touch it.
type watch struct {
	mu      sync.Mutex
	running map[*sighting]struct{}
	slowest []api.SlowStatement
}

// A sighting is a run that has outlasted its first quantum.
type sighting struct {
	api.Running      // guarded by the watch
	committing  bool // likewise: its statement is a commit, which it is too late to cancel
	arrived     time.Duration
	cancelled   atomic.Bool
	ended       chan struct{} // nil for Paddock's own SQL
	failure     error         // what ended it, if it has no answer, and so no receipt
}

// watched is a run's part in the watch.
type watched struct {
	sighting *sighting
	ofClient bool
	current  []byte        // the statement that runs
	sighted  bool          // the sighting has that one
	commits  bool          // that one has shut out a cancel
	leftThen time.Duration // of the limit on time, when it began
}

func masked(sql []byte) string { return string(sqltext.AppendMasked(nil, sql, maxShown)) }

func idText(id uint64) string { return strconv.FormatUint(id>>24, 36) }

// show lists the run as running, with its present statement.
func (r *run) show() {
	if r.req.Log != nil {
		r.req.Log.Running()
	}
	if r.sighted {
		return
	}
	w, sql := &r.db.watch, masked(r.current)
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.sighting == nil {
		id := rand.Uint64()
		if r.stream != nil {
			id = r.stream.id // so that a transaction has one name, whether or not a request runs in it
		}
		r.sighting = &sighting{Running: api.Running{ID: idText(id)}, arrived: r.req.tab.opened}
		if r.ofClient {
			r.sighting.ended = make(chan struct{})
		}
		if w.running == nil {
			w.running = map[*sighting]struct{}{}
		}
		w.running[r.sighting] = struct{}{}
	}
	r.sighting.SQL, r.sighting.Writing, r.sighted = sql, r.turn == writing, true
	r.sighting.committing = r.commits
}

// hide ends the time in which the run can be cancelled.
func (r *run) hide() {
	if w := &r.db.watch; r.sighting != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.running, r.sighting)
		r.req.tab.cancelled = r.sighting.cancelled.Load()
	}
}

// endSighting comes once the run has appended its record, if it has one.
func (r *run) endSighting(failure error) {
	if s := r.sighting; s != nil {
		s.failure = failure
		close(s.ended)
	}
}

// cancelled says whether an operator has ended the request, or its transaction.
func (r *run) cancelled() bool {
	return r.sighting != nil && r.sighting.cancelled.Load() || r.stream != nil && r.stream.cancelled.Load()
}

// heedCancel comes before each statement, and after the last.
func (r *run) heedCancel() {
	if !r.cancelled() {
		return
	}
	if r.stream != nil {
		r.stream.cancelled.Store(false)
	}
	if r.open() {
		r.loseTransaction(byOperator)
	}
}

// An outset is how a request found its stream.
type outset struct {
	session  sqlite.Session
	switches switches
	inside   bool // a transaction
}

// undoCancelled takes back all that the request did, and answers it anew with each statement failing.
// That answer gets a receipt, so that no resend runs.
func (r *run) undoCancelled(dst []byte, before outset) error {
	inside := r.state.Inside()
	r.gone = r.gone || r.conn != nil && r.conn.Private()
	r.closeConn()
	r.db.pages.Writer().Discard()
	r.endTransaction()
	r.session, r.switches, r.state = before.session, before.switches, lostIf(before.inside)
	r.cause, r.closed, r.finished, r.exposed = byOperator, false, false, true
	r.answer.Reset(dst, r.req.Cursor)
	err := r.metered(r.requests)
	if inside { // its BEGIN has now failed, but its client may carry on
		r.state = lostIf(true)
	}
	return err
}

// shutOutCancel comes just before a commit. An operator is not told afterwards that its transaction was cancelled.
func (r *run) shutOutCancel() error {
	s := r.stream
	if s != nil {
		r.db.mu.Lock()
		defer r.db.mu.Unlock()
	}
	if r.sighting != nil {
		r.db.watch.mu.Lock()
		defer r.db.watch.mu.Unlock()
	}
	if r.open() && r.cancelled() {
		return errCancelled
	}
	if r.commits = true; r.sighting != nil {
		r.sighting.committing = true
	}
	if s != nil {
		s.committing = true
	}
	return nil
}

// timeStatement ends the time of the present statement, and keeps it if it was slow.
func (r *run) timeStatement() {
	left := r.timeUpAt - r.engine.now()
	if took := r.leftThen - left; took >= slowAfter {
		r.db.watch.noteSlow(masked(r.current), took)
	}
	r.leftThen, r.commits = left, false
}

func (w *watch) noteSlow(sql string, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.IndexFunc(w.slowest, func(s api.SlowStatement) bool { return s.SQL == sql })
	if i < 0 {
		i, w.slowest = len(w.slowest), append(w.slowest, api.SlowStatement{SQL: sql})
	}
	s, ms := &w.slowest[i], float64(took.Microseconds())/1000
	s.Count, s.MaxMS, s.TotalMS, s.Last = s.Count+1, max(s.MaxMS, ms), s.TotalMS+ms, time.Now().UTC()
	slices.SortFunc(w.slowest, func(a, b api.SlowStatement) int { return cmp.Compare(b.MaxMS, a.MaxMS) })
	w.slowest = w.slowest[:min(len(w.slowest), maxSlowest)]
}

// An Activity is what an operator has seen, or has cancelled.
type Activity struct {
	api.Activity
	writes []*sighting // the cancelled requests that have the write turn
}

// CancelsWrite says whether a request was cancelled that would commit if it were sent again, but for its receipt.
func (a Activity) CancelsWrite() bool { return len(a.writes) > 0 }

// AwaitReceipts waits until those requests have appended their receipts, and fails if one couldn't.
func (a Activity) AwaitReceipts(ctx context.Context) error {
	for _, s := range a.writes {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ended:
			if s.failure != nil {
				return s.failure
			}
		}
	}
	return nil
}

// Activity returns the slowest statements and what is running. If cancel names anything, it cancels that, and lists only that.
func (d *Database) Activity(cancel api.Cancel) (a Activity) {
	now := d.engine.now()
	list := func(r api.Running, since time.Duration, end func()) {
		named := cancel.All || cancel.ID == r.ID
		if named {
			end()
		}
		if named || cancel == (api.Cancel{}) {
			r.Seconds = (now - since).Round(time.Millisecond).Seconds()
			a.Running = append(a.Running, r)
		}
	}

	d.watch.mu.Lock()
	a.Slowest = slices.Clone(d.watch.slowest)
	sighted := map[string]bool{}
	for s := range d.watch.running {
		sighted[s.ID] = true
		if !s.committing || cancel == (api.Cancel{}) {
			list(s.Running, s.arrived, func() {
				if s.cancelled.Store(true); s.Writing && s.ended != nil {
					a.writes = append(a.writes, s)
				}
			})
		}
	}
	d.watch.mu.Unlock()

	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.streams {
		if id := idText(s.id); s.inTransaction && !s.committing && !s.cancelled.Load() && !sighted[id] {
			list(api.Running{ID: id, Writing: s.writing}, s.lastAt, func() {
				s.cancelled.Store(true)
				go d.check(s)
			})
		}
	}
	return a
}
