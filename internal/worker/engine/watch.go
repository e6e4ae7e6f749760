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

// A sighting is a request that has outlasted its first quantum.
type sighting struct {
	api.Running      // guarded by the watch
	committing  bool // likewise: its statement is a commit, which it is too late to cancel
	arrived     time.Duration
	cancelled   atomic.Bool
	ended       chan struct{} // nil for Paddock's own SQL
	failure     error         // what ended it, if it has no answer, and so no receipt
}

// A tracker is a request's part in the watch, through which an operator can see it and cancel it.
type tracker struct {
	*scope
	session *session

	sighting *sighting
	current  []byte // the statement that runs
	sighted  bool   // the sighting has that one
	commits  bool   // that one has shut out a cancel
}

func masked(sql []byte) string { return string(sqltext.AppendMasked(nil, sql, maxShown)) }

func idText(id uint64) string { return strconv.FormatUint(id>>24, 36) }

// show lists the request as running, with its present statement.
func (t *tracker) show() {
	if t.req.Log != nil {
		t.req.Log.Running()
	}
	if t.sighted {
		return
	}
	w, sql := &t.db.watch, masked(t.current)
	w.mu.Lock()
	defer w.mu.Unlock()
	if t.sighting == nil {
		id := rand.Uint64()
		if t.session.stream != nil {
			id = t.session.stream.id // so that a transaction has one name, whether or not a request runs in it
		}
		t.sighting = &sighting{Running: api.Running{ID: idText(id)}, arrived: t.req.tab.opened}
		if t.req.Log != nil {
			t.sighting.ended = make(chan struct{})
		}
		if w.running == nil {
			w.running = map[*sighting]struct{}{}
		}
		w.running[t.sighting] = struct{}{}
	}
	t.sighting.SQL, t.sighting.Writing, t.sighted = sql, t.session.turn == writing, true
	t.sighting.committing = t.commits
}

// hide ends the time in which the request can be cancelled.
func (t *tracker) hide() {
	if w := &t.db.watch; t.sighting != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.running, t.sighting)
		t.req.tab.cancelled = t.sighting.cancelled.Load()
	}
}

// end comes once the request has appended its record, if it has one.
func (t *tracker) end(failure error) {
	if s := t.sighting; s != nil {
		s.failure = failure
		close(s.ended)
	}
}

// cancelled says whether an operator has ended the request, or its transaction.
func (t *tracker) cancelled() bool {
	return t.sighting != nil && t.sighting.cancelled.Load() || t.session.stream != nil && t.session.stream.cancelled.Load()
}

// shutOutCancel comes just before a commit. An operator is not told afterwards that its transaction was cancelled.
func (t *tracker) shutOutCancel() error {
	s := t.session.stream
	if s != nil {
		t.db.streams.mu.Lock()
		defer t.db.streams.mu.Unlock()
	}
	if t.sighting != nil {
		t.db.watch.mu.Lock()
		defer t.db.watch.mu.Unlock()
	}
	if t.session.open() && t.cancelled() {
		return errCancelled
	}
	if t.commits = true; t.sighting != nil {
		t.sighting.committing = true
	}
	if s != nil {
		s.committing = true
	}
	return nil
}

func (t *tracker) beginStatement(sql []byte) { t.current, t.sighted = sql, false }

// endStatement keeps the statement if it was slow.
func (t *tracker) endStatement(took time.Duration) {
	if t.commits = false; took >= slowAfter {
		t.db.watch.noteSlow(masked(t.current), took)
	}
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

	d.streams.mu.Lock()
	defer d.streams.mu.Unlock()
	for _, s := range d.streams.held {
		if id := idText(s.id); s.inTransaction && !s.committing && !s.cancelled.Load() && !sighted[id] {
			list(api.Running{ID: id, Writing: s.writing}, s.lastAt, func() {
				s.cancelled.Store(true)
				go d.streams.check(s)
			})
		}
	}
	return a
}
