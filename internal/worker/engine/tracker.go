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

// An activityList is what an operator can see of a Database. Only long requests touch it.
type activityList struct {
	mu      sync.Mutex
	running map[*listedRequest]struct{}
	slowest []api.SlowStatement
}

// A listedRequest is a request that has outlasted its first quantum.
type listedRequest struct {
	api.Running      // guarded by the activityList
	committing  bool // likewise: its statement is a commit, which it is too late to cancel
	arrived     time.Duration
	cancelled   atomic.Bool
	ended       chan struct{} // nil for Paddock's own SQL
	failure     error         // what ended it, if it has no answer, and so no receipt
}

// A tracker is a request's part in the activityList, through which an operator can see it and cancel it.
type tracker struct {
	*scope
	session *session

	listed  *listedRequest
	current []byte // the statement that runs
	shown   bool   // the list has that one
	commits bool   // that one has shut out a cancel
}

func masked(sql []byte) string { return string(sqltext.AppendMasked(nil, sql, maxShown)) }

func idText(id uint64) string { return strconv.FormatUint(id>>24, 36) }

// show lists the request as running, with its present statement.
func (t *tracker) show() {
	if t.req.Log != nil {
		t.req.Log.Running()
	}
	if t.shown {
		return
	}
	w, sql := &t.db.activity, masked(t.current)
	w.mu.Lock()
	defer w.mu.Unlock()
	if t.listed == nil {
		id := rand.Uint64()
		if t.session.stream != nil {
			id = t.session.stream.id // so that a transaction has one name, whether or not a request runs in it
		}
		t.listed = &listedRequest{Running: api.Running{ID: idText(id)}, arrived: t.req.tab.opened}
		if t.req.Log != nil {
			t.listed.ended = make(chan struct{})
		}
		if w.running == nil {
			w.running = map[*listedRequest]struct{}{}
		}
		w.running[t.listed] = struct{}{}
	}
	t.listed.SQL, t.listed.Writing, t.shown = sql, t.session.turn == writing, true
	t.listed.committing = t.commits
}

// hide ends the time in which the request can be cancelled.
func (t *tracker) hide() {
	if w := &t.db.activity; t.listed != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.running, t.listed)
		t.req.tab.cancelled = t.listed.cancelled.Load()
	}
}

// end comes once the request has appended its record, if it has one.
func (t *tracker) end(failure error) {
	if s := t.listed; s != nil {
		s.failure = failure
		close(s.ended)
	}
}

// cancelled says whether an operator has ended the request, or its transaction.
func (t *tracker) cancelled() bool {
	return t.listed != nil && t.listed.cancelled.Load() || t.session.stream != nil && t.session.stream.cancelled.Load()
}

// shutOutCancel comes just before a commit. An operator is not told afterwards that its transaction was cancelled.
func (t *tracker) shutOutCancel() error {
	s := t.session.stream
	if s != nil {
		t.db.streams.mu.Lock()
		defer t.db.streams.mu.Unlock()
	}
	if t.listed != nil {
		t.db.activity.mu.Lock()
		defer t.db.activity.mu.Unlock()
	}
	if t.session.open() && t.cancelled() {
		return errCancelled
	}
	if t.commits = true; t.listed != nil {
		t.listed.committing = true
	}
	if s != nil {
		s.committing = true
	}
	return nil
}

func (t *tracker) beginStatement(sql []byte) { t.current, t.shown = sql, false }

// endStatement keeps the statement if it was slow.
func (t *tracker) endStatement(took time.Duration) {
	if t.commits = false; took >= slowAfter {
		t.db.activity.noteSlow(masked(t.current), took)
	}
}

func (w *activityList) noteSlow(sql string, took time.Duration) {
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
	writes []*listedRequest // the cancelled requests that have the write turn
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
	if cancel != (api.Cancel{}) {
		defer d.Recall()()
	}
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

	d.activity.mu.Lock()
	a.Slowest = slices.Clone(d.activity.slowest)
	shown := map[string]bool{}
	for s := range d.activity.running {
		shown[s.ID] = true
		if !s.committing || cancel == (api.Cancel{}) {
			list(s.Running, s.arrived, func() {
				if s.cancelled.Store(true); s.Writing && s.ended != nil {
					a.writes = append(a.writes, s)
				}
			})
		}
	}
	d.activity.mu.Unlock()

	d.streams.mu.Lock()
	defer d.streams.mu.Unlock()
	for _, s := range d.streams.held {
		if id := idText(s.id); s.inTransaction && !s.committing && !s.cancelled.Load() && !shown[id] {
			list(api.Running{ID: id, Writing: s.writing}, s.lastAt, func() {
				s.cancelled.Store(true)
				go d.streams.check(s)
			})
		}
	}
	return a
}
