package engine

import (
	"sync/atomic"
	"time"

	"paddock/internal/base/sqltext"
)

// strayPragmas are the last PRAGMAs that ended with their streams, and so did nothing. ORMs send them before
// they rebuild a table, and then each further statement on a stream of its own.
//
// They never spare a row's write its checks. DROP TABLE heeds the first, and is refused if that is forgotten.
// A table's renaming is refused if they would have changed it.
type strayPragmas struct {
	keysOff, legacyAlter strayPragma
	keysOffInRename      strayPragma // also if other PRAGMAs followed it, which is too little to spare a DROP its checks
}

type strayPragma struct {
	until atomic.Int64 // by the engine's clock
}

const strayPragmaLife = 5 * time.Minute

func (p *strayPragma) holds(now time.Duration) bool { return int64(now) < p.until.Load() }

func (p *strayPragma) note(now time.Duration, holds bool) {
	var until time.Duration
	if holds {
		until = now + strayPragmaLife
	}
	p.until.Store(int64(until))
}

// noteStrayPragma is called when the client closes its stream.
func (r *run) noteStrayPragma() {
	name, sets := sqltext.PragmaOf(r.current)
	if !sets || r.req.ReadOnly {
		return
	}
	keysOff, legacy := !r.session.ChecksKeys(), r.session.AltersAsLegacy()
	if name == "foreign_keys" {
		r.db.stray.keysOff.note(r.engine.now(), keysOff)
	}
	both := keysOff && legacy // the two may come together, in either order
	if name == "foreign_keys" || both {
		r.db.stray.keysOffInRename.note(r.engine.now(), keysOff)
	}
	if name == "legacy_alter_table" || both {
		r.db.stray.legacyAlter.note(r.engine.now(), legacy)
	}
}
