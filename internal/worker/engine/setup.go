package engine

import (
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
)

// A request fails where its own close would undo what it sets up: see [txn.Setup].

var (
	errUnended = sqlite.NewError("SQLITE_MISUSE", "this request begins a transaction and then closes its stream, which would roll that back, "+
		"so nothing from its BEGIN on was run. Use your client's transaction() or batch(). If it is a script: is its COMMIT missing?")
	errLoneTemp = sqlite.NewError("SQLITE_MISUSE", "this request makes a temporary table, view or trigger and then closes its stream, which would drop it. "+
		"Send the statements that use it in the same request or transaction")
)

// refuseSetup says why the running statement may not run, if its request would undo it.
func (r *run) refuseSetup(kind sqltext.Kind, sql []byte) error {
	switch {
	case r.plan.Unended(r.at):
		return r.undone(errUnended)
	case kind == sqltext.Define && r.plan.Final() && r.plan.Last(r.at) && sqltext.CreatesTemp(sql):
		return r.undone(errLoneTemp)
	}
	return r.refuseForSwitch(kind, sql)
}

// undone returns the error for a statement that a close would undo. If that close was only supposed, the stream ends all
// the same, so that nothing runs which was sent behind the statement and counts on it.
func (r *run) undone(why *hrana.Error) error {
	if r.plan.Closes() {
		return why
	}
	r.closed = true
	return sqlite.NewError(why.Code, why.Message+" (Over WebSocket, a stream's first request is judged as if the stream closed after it. "+
		"If you keep your stream or connection, open a new one, and begin it with another statement, such as SELECT 1.)")
}
