package engine

import (
	"sync/atomic"
	"time"

	"paddock/internal/base/txn"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// A session is all that one SQL connection has between two statements. It runs none, and knows no protocol.
//
// It has one owner at a time, and moves by value: to an [executor] while a request runs, and to a [stream] between
// requests. One that has only its vars needs no owner in between, since a baton can carry those.
type session struct {
	owner *Database
	vars  sqlite.Session

	conn     *sqlite.Conn
	snapshot *pages.Snapshot // what conn reads, unless that is the pages' Writer
	turn     turnState
	turnAt   time.Duration // when it got the turn
	kept     *admit.Claim  // its part of the memory for held streams
	memory   int64         // its part of Database.memory

	heldEdition uint64 // of the schema that it holds in Database.heldSchemas, or 0

	state       txn.State
	tx          transaction
	defines     bool // it may have changed the schema or its statistics
	definitions definitions
	dump        dumpStage
	early       map[string]bool // that dump's definitions: see [sqlite.Conn.JudgeLater]

	inUse
}

// inUse is the part of a session that is zero between requests. A baton tells the next request what it needs of this.
type inUse struct {
	stream  *stream      // that holds the session between requests, if one does. It is locked
	hasTurn *atomic.Bool // see [Request.HasTurn]

	closed    bool      // it takes no further request
	gone      bool      // its temporary tables or stored SQL are, so its next statement outside a lost transaction closes it
	orphaned  bool      // the writer doesn't hold the stream that its client names, or no longer in that state
	concluded bool      // the COMMIT of its lost transaction has failed
	cause     txn.Cause // of its transaction's loss, or of its being gone
}

// turnState is a session's claim to the write turn.
type turnState uint8

const (
	noTurn   turnState = iota
	reserved           // it has the turn, but hasn't written
	writing
)

// take moves the session to a new owner, and leaves an empty one behind.
func (s *session) take() session {
	taken := *s
	*s, taken.inUse = session{owner: s.owner}, inUse{}
	return taken
}

// open says whether SQLite has a transaction open.
func (s *session) open() bool { return s.conn != nil && s.conn.InTransaction() }

// private says whether it has temporary tables, or the like.
func (s *session) private() bool { return s.conn != nil && s.conn.Private() }

func (s *session) hasRead() bool { return s.conn != nil && s.conn.Reading() }

// behind says whether the open transaction has read pages other than the latest, or written to an overlay.
func (s *session) behind() bool {
	return s.hasRead() && s.snapshot != nil && (s.conn.Writing() || !s.snapshot.Current())
}

// version names the pages that it reads, once it has no draft.
func (s *session) version() sqlite.Version {
	if s.snapshot != nil {
		return sqlite.Version{Database: s.owner.serial, TXID: s.snapshot.TXID()}
	}
	return sqlite.Version{Database: s.owner.serial, TXID: s.owner.pages.TXID()}
}

// footprint returns the memory of its connection and its transaction.
func (s *session) footprint() int64 {
	if s.conn == nil {
		return 0
	}
	return s.conn.Memory() + s.tx.memory()
}

// occupied is the footprint with the connection's schema, unless that is counted elsewhere. The tenant's limit leaves the schema out.
func (s *session) occupied() int64 {
	if s.conn == nil {
		return 0
	}
	schema := s.conn.SchemaMemory()
	if schema.Edition == s.heldEdition || schema.Edition == s.owner.schema.Load().Memory().Edition {
		return s.footprint()
	}
	return s.footprint() + schema.Bytes
}

// ordinaryMemory is what a connection may take without counting towards its tenant's total.
const ordinaryMemory = 8 << 20

// countMemory fails if its connection has grown, and the tenant's together are now over the limit.
func (s *session) countMemory(limits *Limits) error {
	if s.conn == nil {
		return nil
	}
	growth := max(0, s.footprint()-max(ordinaryMemory, s.conn.Inherited())) - s.memory
	if growth == 0 {
		return nil
	}
	s.memory += growth
	if s.owner.memory.Add(growth) > limits.MemoryBytes {
		s.conn.Break() // only closing it gives the memory back
		return limits.MemoryError()
	}
	return nil
}

// endTransaction follows a commit or a rollback.
func (s *session) endTransaction() {
	s.tx.end(s.owner)
	s.vars.StopDeferring()
	s.doubtDump() // a rollback may bring back other tables
}

// settleSchema has the tenant forget what depends on its schema, once a change of that is committed or rolled back.
func (s *session) settleSchema() {
	if s.defines && (s.conn == nil || !s.conn.Writing()) {
		s.defines = false
		if s.turn == writing {
			s.owner.rowIDs.ForgetIfStale()
		}
		s.owner.forgetSchema()
		s.owner.defined.Add(1)
	}
}

func (s *session) leaveTurn() {
	if s.turn == noTurn {
		return
	}
	if s.hasTurn != nil {
		s.hasTurn.Store(false)
	}
	if s.turn == writing {
		s.settleSchema()
	}
	s.turn = noTurn
	s.owner.turn.Leave()
}

func (s *session) dropSnapshot() {
	if s.snapshot != nil {
		s.snapshot.Release()
		s.snapshot = nil
	}
}

// dropConn rolls back the open transaction, if there is one. The connection must be detached.
func (s *session) dropConn() {
	if s.conn != nil {
		s.owner.engine.pool.Put(s.conn)
		s.forgetConn()
	}
}

func (s *session) forgetConn() {
	s.conn = nil
	s.leaveSchema()
	if s.memory != 0 {
		s.owner.memory.Add(-s.memory)
		s.memory = 0
	}
}

// shed gives up whatever the session's state doesn't depend on, before it waits for its client. The connection must be detached.
func (s *session) shed(limits *Limits) {
	if t := s.tx.transcript; t != nil && !s.state.TriedToWrite() && t.Full(limits.SQLTime) {
		s.tx.makeOrdinary(s.owner)
	}
	switch {
	case s.tx.keepsTurn, s.conn != nil && s.conn.Writing() && s.snapshot == nil:
	case !s.hasRead():
		s.dropSnapshot()
		s.leaveTurn()
		if !s.open() && !s.private() {
			s.dropConn()
		}
	case s.state.ReadOnly() || s.tx.concurrent() || !s.snapshot.Current():
		s.leaveTurn()
	default:
		s.turn = min(s.turn, reserved)
	}
}

// release gives up all that it occupies at the writer. The connection must be detached.
func (s *session) release() {
	s.dropConn() // in the turn, since it may roll back the pages' Writer
	s.tx.end(s.owner)
	s.dropSnapshot()
	s.leaveTurn()
	s.kept.Release()
}
