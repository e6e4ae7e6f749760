package txn

import "paddock/internal/base/sqltext"

// A Position orders the statements of a pipeline. No statement has 0.
type Position int64

// PositionOf returns that of a request's step, or of a statement of its script. Both count from 0.
func PositionOf(request, statement int) Position {
	return Position(request)<<32 + Position(statement) + 1
}

// A Statement is one of a pipeline's, before it runs.
type Statement struct {
	SQL  []byte
	Kind sqltext.Kind
	At   Position

	Skippable  bool // an attempt may not come to it
	Fallback   bool // it is skipped if no statement fails
	Concurrent bool // it is a BEGIN whose transaction would write to an overlay, without the turn
}

// A Plan is what a pipeline may do, going by its text. So it is the same in every attempt, whatever the database holds
// by then: each attempt at one that could commit takes the write turn, and knows to look for a receipt.
type Plan struct {
	Writes    bool // it needs the write turn
	Reads     bool
	Begins    bool // it may begin a transaction
	Commits   bool // it has a COMMIT or a RELEASE
	Ends      bool // it has a COMMIT, a RELEASE or a ROLLBACK
	Concludes bool // it has a COMMIT, a RELEASE that may be one, or a write outside any transaction
	Risks     bool // it has a write in a transaction whose beginning an attempt may skip
	Outlasts  bool // it has a write after one of those that end a transaction
	Drafts    bool // an overlay has been written to, or may be in this pipeline
	Sketches  bool // this pipeline itself may write to it

	// MeansToWrite says that it has a write, or a BEGIN that announces one. Unlike Writes, Drafts and
	// Sketches, it doesn't depend on whether the transaction is concurrent, which may differ between attempts.
	MeansToWrite bool

	FirstRead []byte // inside a transaction

	Setup

	state      State // if every statement runs
	concurrent bool
	skippable  bool
}

// Start begins the plan for a stream in the given state, whose transaction may be a concurrent one.
func (p *Plan) Start(from *State, concurrent bool) {
	*p = Plan{state: from.fork(), concurrent: concurrent, Drafts: concurrent && from.wrote}
	p.meant = from.fork()
}

// Open says whether the pipeline means to leave a transaction open.
func (p *Plan) Open() bool { return p.state.Inside() && !p.closes }

// ReadOnly says whether that transaction may never write.
func (p *Plan) ReadOnly() bool { return p.state.readOnly }

// Concurrent says whether it writes to an overlay.
func (p *Plan) Concurrent() bool { return p.Open() && p.concurrent }

// Add takes the next statement.
func (p *Plan) Add(s *Statement) {
	inside := p.state.Inside()
	p.MeansToWrite = p.MeansToWrite || s.Kind.Writes() || s.Kind == sqltext.BeginWrite
	switch kind := s.Kind; {
	case p.Concurrent() && (kind == sqltext.Insert || kind == sqltext.Modify):
		p.Drafts, p.Sketches = true, true
	case kind.Writes(), kind == sqltext.BeginWrite && !s.Concurrent, kind == sqltext.Commit && p.Drafts:
		p.Writes = true
	}
	switch s.Kind {
	case sqltext.Query, sqltext.Pragma:
		p.Reads = true
		if inside && p.FirstRead == nil {
			p.FirstRead = s.SQL
		}
	case sqltext.Insert, sqltext.Modify, sqltext.Define:
		p.Concludes, p.Risks, p.Outlasts = p.Concludes || !inside, p.Risks || p.skippable, p.Outlasts || p.Ends
	case sqltext.Commit, sqltext.Release:
		p.Commits, p.Ends, p.Concludes = true, true, p.Concludes || p.state.MayCommit(s.Kind)
	case sqltext.Rollback:
		p.Ends = true
	}
	if p.state.Suppose(s.Kind, s.SQL) == Begins {
		// Writes go without the turn only after a BEGIN that is sure to take effect.
		p.Begins, p.skippable, p.concurrent = true, s.Skippable, s.Concurrent && !s.Skippable && !p.Ends
	}
	if !s.Fallback {
		p.follow(s)
	}
}
