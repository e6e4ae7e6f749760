package engine

import (
	"sync/atomic"
	"time"

	"paddock/internal/base/sqltext"
)

// A strayPragma is the last PRAGMA foreign_keys that ended with its stream, and so did nothing. ORMs send one before
// they rebuild a table, and then each further statement on a stream of its own.
//
// Only DROP TABLE heeds it, so it never spares a row's write its checks. If it is forgotten, a drop is refused.
type strayPragma struct {
	offUntil atomic.Int64 // by the engine's clock
}

const strayPragmaLife = 5 * time.Minute

func (p *strayPragma) keysOff(now time.Duration) bool { return int64(now) < p.offUntil.Load() }

// noteStrayPragma is called when the client closes its stream.
func (r *run) noteStrayPragma() {
	if name, sets := sqltext.PragmaOf(r.current); name != "foreign_keys" || !sets || r.req.ReadOnly {
		return
	}
	var until time.Duration
	if !r.session.ChecksKeys() {
		until = r.engine.now() + strayPragmaLife
	}
	r.db.strayPragma.offUntil.Store(int64(until))
}
