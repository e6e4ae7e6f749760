package websocket

import (
	"net/http"
	"slices"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/stock"
	"paddock/internal/base/trace"
)

// Requests that count on a refused one may still be on their way, and nothing tells those from a retry. But some clients
// keep one stream for life. So a refusal bars just what might run in another setting than its sender meant.

// A bar is what a stream no longer runs. Each includes the one before.
type bar uint8

const (
	unbarred bar = iota
	unbegun      // whatever belongs to a transaction whose BEGIN was not run
	expired      // everything
)

var (
	errUnbegun = api.Errorf("STREAM_EXPIRED", "the request was not run, since its transaction's BEGIN was refused: send ROLLBACK")
	errExpired = api.Errorf("STREAM_EXPIRED", "the stream has ended, with whatever it held: open a new one")
)

// statement returns the kind of a request that is one statement, and whether that shows its sender to have left any earlier
// transaction. Any other request counts as a definition, which may do anything.
func (r *request) statement() (kind sqltext.Kind, startsOver bool) {
	var body hrana.Body
	defer body.Release()
	if r.cursor != nil || r.padding > 0 || body.Outline(slices.Concat([]byte(`{"requests":[`), r.json, []byte("]}")), false) != nil {
		return sqltext.Define, false
	}
	only := &body.Requests[0]
	if only.Type != sqlcall.Execute || !only.Steps[0].SQL.HasText {
		return sqltext.Define, false
	}
	kind = sqltext.Classify(only.Steps[0].SQL.Text)
	return kind, kind == sqltext.Rollback || stock.Recognise(&body.Call).OmitsRollback
}

// barAfter returns what a statement outside a transaction leaves behind, if it gets no result.
func barAfter(kind sqltext.Kind, maybeApplied bool) bar {
	switch kind {
	case sqltext.Query, sqltext.Rollback:
		return unbarred
	case sqltext.Insert, sqltext.Modify:
		if maybeApplied { // then it may yet overtake later ones, and last_insert_rowid() and changes() would deny it
			return expired
		}
		return unbarred // as when SQLite can't compile it
	case sqltext.Begin, sqltext.BeginWrite, sqltext.BeginReadOnly, sqltext.Commit, sqltext.Savepoint, sqltext.Release, sqltext.RollbackTo:
		return unbegun
	}
	return expired // it may have been meant to change the session, as a PRAGMA or a temporary table does
}

// refused ends a call that has no results. Inside a transaction that happens only if it may have committed.
func (st *stream) refused(call trace.ID, why *api.Error) {
	for i := range st.sent {
		st.queue[i].call = call
	}
	switch mark, _ := hrana.CutMark(st.baton); {
	case mark == hrana.Open:
		st.baton[0] = byte(hrana.Aborted)
	case mark != hrana.RolledBack && hrana.Held(st.baton): // the writer may have ended its session for that
		st.bar = expired
	default:
		for i := 0; i < len(st.queue) && st.bar != expired; i++ {
			kind, _ := st.queue[i].statement()
			st.bar = max(st.bar, barAfter(kind, i < st.sent && why.Code.Status() == http.StatusGatewayTimeout))
		}
	}
	st.drop(st.sent, why)
	st.drop(len(st.queue), api.Errorf(api.Unavailable, "the request was not run, since an earlier one of its stream was refused with %v", why))
	st.endCall()
}

// dropBarred fails the requests at the front of the queue that may not run.
func (st *stream) dropBarred() {
	for st.bar == unbegun && len(st.queue) > 0 {
		kind, startsOver := st.queue[0].statement()
		if startsOver {
			st.bar = unbarred
			return
		}
		st.bar = max(st.bar, barAfter(kind, false))
		st.drop(1, errUnbegun)
	}
	if st.bar == expired {
		st.drop(len(st.queue), errExpired)
	}
}
