package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/loan"
	"paddock/internal/base/rights"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/stock"
	"paddock/internal/base/txn"
	"paddock/internal/base/wire"
	"paddock/internal/worker/engine/concurrent"
	"paddock/internal/worker/engine/sqlite"
)

// Each request of a lent transaction runs twice, at the writer and at the borrower. This file makes the two runs alike.
// Whoever comes first records what chance gave the request, and the other repeats that and compares the answers.

// A role is what a run is to a loan.
type role uint8

const (
	offering  role = iota // the first, at the writer. It is an ordinary one, which may prove unfit
	borrowing             // the first, at the borrower
	repeating             // the second, at either
)

var (
	errUnfit = errors.New("only the writer can run this request")
	// ErrOtherAnswer means that two runs of a request have differed, which only a bug can cause.
	ErrOtherAnswer = errors.New("a request of a lent transaction got another answer when it was run again")
)

// terms are all that a lent transaction's requests depend on, beside their bodies and the pages.
type terms struct {
	limits                       Limits
	migrated, rebuilds, operator bool
	noted                        txn.Switch
	access                       access
}

func (c *scope) terms() terms {
	return terms{*c.limits, c.req.Migrated, c.req.Rebuilds, c.req.Operator, c.req.Noted, c.req.access()}
}

// A footing is what the writer tells the borrower, so that both run alike.
type footing struct {
	terms
	seed    [32]byte // of the transaction's random bytes
	now     time.Time
	defined uint64 // see Database.defined
	awaited bool   // see Database.awaited

	// These are each side's own.
	heardAt time.Duration // of now, by the borrower's engine
	clients stock.Policy
}

func (f *footing) append(b []byte) []byte {
	b, _ = binary.Append(b, binary.LittleEndian, &f.limits) // all its fields have fixed sizes
	b = wire.Bool(wire.Bool(wire.Bool(wire.Int(b, f.now.UnixNano()), f.migrated), f.rebuilds), f.operator)
	b = wire.Bytes(wire.Bytes(b, f.access.rights), f.access.subject) // no read-only token's transaction is lent
	return append(wire.Fixed(append(wire.Bool(b, f.awaited), byte(f.noted)), f.defined), f.seed[:]...)
}

func readFooting(b []byte) (f footing, _ error) {
	n, err := binary.Decode(b, binary.LittleEndian, &f.limits)
	if err != nil {
		return f, err
	}
	r := wire.NewReader(b[n:])
	f.now, f.migrated, f.rebuilds, f.operator = time.Unix(0, r.Int()), r.Bool(), r.Bool(), r.Bool()
	f.access = access{rights: rights.Rights(r.Text()), subject: r.Text()}
	f.awaited, f.noted, f.defined = r.Bool(), txn.Switch(r.Byte()), r.Fixed()
	copy(f.seed[:], r.Take(len(f.seed)))
	return f, r.Close()
}

// A tape is one run of one such request.
type tape struct {
	role    role
	name    loan.Name // of the loan, unless it is only offered
	index   int       // among the transaction's requests
	footing *footing
	step    loan.Step
	spoilt  bool // something has happened that another run might not repeat

	statements int
	draw       concurrent.Draw
	plans      sqlite.Plans
}

// rewind comes before the request's statements.
func (t *tape) rewind() {
	if t.role != repeating {
		t.step = loan.Step{}
	}
	t.statements, t.plans = 0, sqlite.Plans{List: t.step.Plans}
}

// drawFor gives the next statement its time and its random bytes.
func (t *tape) drawFor(x *executor) {
	switch {
	case t.statements < len(t.step.Times):
	case t.role == offering:
		t.step.Times = append(t.step.Times, x.engine.cfg.Clock.Now().UnixNano())
	default: // by the writer's clock, so that times don't go back from one transaction to the next
		t.step.Times = append(t.step.Times, t.footing.now.Add(x.engine.now()-t.footing.heardAt).UnixNano())
	}
	t.draw = concurrent.Draw{At: time.Unix(0, t.step.Times[t.statements]), Seed: t.footing.seed, PlainRowIDs: t.role != offering}
	place := binary.LittleEndian.Uint64(t.draw.Seed[:]) + uint64(t.index)<<32 + uint64(t.statements)
	binary.LittleEndian.PutUint64(t.draw.Seed[:], place)
	t.statements++
	x.chance.Draw = &t.draw
}

// spoil says whether the request must fail for that.
func (t *tape) spoil() (fatal bool) {
	if t != nil {
		t.spoilt = true
	}
	return t.lent()
}

// lent says whether the request has been, or will be, run on the other side too. Any tape may be nil.
func (t *tape) lent() bool { return t != nil && t.role != offering }

// repeatable says whether a statement gives the same on any connection to the same pages, and ends no transaction by itself.
func repeatable(s *txn.Statement) bool {
	switch s.Kind {
	case sqltext.Query, sqltext.Insert, sqltext.Modify:
		return !mentionsPragma(s.SQL) && !writesToolsList(s.SQL) // which only the writer can judge
	case sqltext.Begin, sqltext.BeginWrite, sqltext.Savepoint, sqltext.Release, sqltext.RollbackTo:
		return true
	}
	return false
}

// mentionsPragma finds the PRAGMAs that are read as tables, some of which describe the connection.
func mentionsPragma(sql []byte) bool {
	const prefix = "pragma"
	for {
		at := bytes.IndexByte(sql, '_')
		if at < 0 || at >= len(prefix) && bytes.EqualFold(sql[at-len(prefix):at], []byte(prefix)) {
			return at >= 0
		}
		sql = sql[at+1:]
	}
}

// fitsTape says, once the plan is made, whether the request may be a transaction's step with that index.
func (p *pipeline) fitsTape(index int) bool {
	x, plan := &p.exec, &p.exec.plan
	continues := x.stream != nil && x.stream.seq == uint64(index) && x.open() && !plan.Begins
	begins := index == 0 && x.stream == nil && !x.state.Inside() && !x.gone
	return (begins || continues) && plan.Open() && !plan.Concludes && !plan.unrepeatable && !plan.Concurrent() && !plan.ReadOnly() &&
		!p.req.ReadOnly && len(p.req.Body) <= loan.MaxBody && p.checkout.stored.FitsBaton()
}

// endTape follows the statements. Unless the request was only offered, it fails one that the other side can't count on.
func (p *pipeline) endTape() error {
	x, t := &p.exec, p.req.tape
	whole := !t.spoilt && x.open() && x.stream != nil && !x.closed && !x.private() && !x.exposed && !x.meter.flushed && !x.chance.Renumbered
	answer := p.out.answer.Sum()
	if t.role == repeating {
		if !whole || answer != t.step.Answer && !fault.Off(fault.N3Answers) {
			return ErrOtherAnswer
		}
		return nil
	}
	t.step.Body, t.step.Cursor, t.step.Plans, t.step.Answer = bytes.Clone(p.req.Body), p.req.Cursor, t.plans.List, answer
	if t.role == offering {
		p.keepOffered(whole)
	} else if !whole {
		return errUnfit
	}
	return nil
}
