package check

import (
	"math"
	"slices"
	"time"

	"paddock/internal/lab/verify/history"
)

// A ledger is a tenant's final book, indexed.
type ledger struct {
	*Report
	history.Book
	chains []uint64         // by length
	places map[uint64][]int // by op id: the indexes of its marks
	spans  []span           // where in the book each request took effect
}

// checkBook checks a tenant's ops against its final book.
func checkBook(r *Report, book history.Book, ops []*history.Op) {
	l := &ledger{Report: r, Book: book, places: map[uint64][]int{}, chains: []uint64{history.FirstChain(book.Tenant)}}
	for i, mark := range book.Marks {
		l.places[mark.Op()] = append(l.places[mark.Op()], i)
		l.chains = append(l.chains, history.NextChain(l.chains[i], mark))
	}
	whole := history.Sight{Owner: book.Tenant, Length: len(book.Marks), Chain: l.chains[len(book.Marks)]}
	if book.Integrity != "ok" || book.Last != whole {
		r.failf(Whole, "%s: integrity_check says %q, and its marks add up to %+v, but it holds %+v", book.Tenant, book.Integrity, whole, book.Last)
	}
	if book.Misfiled > 0 {
		r.failf(Serializable, "%s: %d slips differ from what their clients were told", book.Tenant, book.Misfiled)
	}

	for _, op := range ops {
		places := l.places[op.ID]
		delete(l.places, op.ID)
		l.checkOutcome(op, places)
		l.checkSights(op, places)
	}
	for id := range l.places {
		r.failf(OwnData, "%s holds op %d, which was never sent to it", book.Tenant, id)
	}
	for late, early := range inversions(l.spans) {
		r.fail(Linearizable, late.op, "it took effect at length %d, but %s had already shown length %d",
			late.from, describe(early.op), early.to)
	}
}

const never = time.Duration(math.MaxInt64)

// An outcome is what a client may conclude about a write.
type outcome struct {
	// earliest is the start of the first send that can have applied it, and acknowledged is the end of
	// the first that said so. Either may be never.
	earliest, acknowledged time.Duration
	failed                 bool // the database said that it didn't commit, which covers every send of its key
}

func outcomeOf(op *history.Op) outcome {
	o := outcome{earliest: never, acknowledged: never}
	if overtaken(op) {
		return o
	}
	for _, s := range op.Sends {
		if s.Step != history.Write && s.Step != history.Commit && s.Step != history.Fixed {
			continue
		}
		if s.OK() {
			o.acknowledged = min(o.acknowledged, s.End)
		}
		if s.OK() || s.Unknown() {
			o.earliest = min(o.earliest, s.Start)
		}
		o.failed = o.failed || s.Answered() && !s.OK()
	}
	return o
}

// checkOutcome checks that the op is in the book as often as its answers allow.
func (l *ledger) checkOutcome(op *history.Op, places []int) {
	o := outcomeOf(op)
	switch {
	case len(places) == 0:
		if o.acknowledged != never && op.Parts > 0 {
			l.fail(Durable, op, "it is not in the book")
		}
	case l.doubled(places):
		l.fail(Once, op, "its marks are at %v", places)
	case !l.inOnePiece(op, places):
		l.fail(Atomic, op, "it has %d parts, and its marks are at %v", op.Parts, places)
	case o.failed || o.earliest == never:
		l.fail(NotApplied, op, "its marks are at %v", places)
	default:
		l.spans = append(l.spans, span{op, o.earliest, o.acknowledged, uint64(places[0]), uint64(places[0] + op.Parts)})
	}
}

func (l *ledger) doubled(places []int) bool {
	var seen [history.MaxParts]bool
	for _, i := range places {
		part := l.Marks[i] % history.MaxParts
		if seen[part] {
			return true
		}
		seen[part] = true
	}
	return false
}

func (l *ledger) inOnePiece(op *history.Op, places []int) bool {
	for part, i := range places {
		if i != places[0]+part || l.Marks[i] != op.Mark(part) {
			return false
		}
	}
	return len(places) == op.Parts
}

// checkSights checks every state that the op saw.
func (l *ledger) checkSights(op *history.Op, places []int) {
	var before history.Sight // what the op last saw
	staged := 0
	for _, s := range op.Sends {
		if !s.OK() || len(s.Saw) == 0 || !l.sound(op, s.Saw) {
			continue
		}
		saw, step := s.Saw[0], s.Step
		if step == history.Linger && before.Owner == "" { // its BEGIN has seen nothing
			step = history.Read
		}
		switch step {
		case history.Scan:
			if end := s.Saw[len(s.Saw)-1]; end != saw {
				l.fail(Isolated, op, "it began with %+v and ended with %+v", saw, end)
			}
			fallthrough
		case history.Read, history.Copy, history.Begin, history.Queried:
			before = saw
			if l.holds(op, saw) {
				l.spans = append(l.spans, span{op, s.Start, s.End, uint64(saw.Length), uint64(saw.Length)})
			}
		case history.Timed:
			l.holds(op, saw)
		case history.Past:
			if saw != before {
				l.fail(Stable, op, "its fork holds %+v in place of %+v", saw, before)
			}
		case history.Write, history.Fixed:
			for part, saw := range s.Saw {
				if l.holds(op, saw) && (saw.Length == 0 || l.Marks[saw.Length-1] != op.Mark(part)) {
					l.fail(Stable, op, "its answer shows length %d, where the book has another mark", saw.Length)
				}
			}
		case history.Stage:
			before.Length++
			before.Chain = history.NextChain(before.Chain, op.Mark(staged))
			staged++
			fallthrough
		case history.Reread, history.Linger:
			if saw != before {
				l.fail(Isolated, op, "it saw %+v in place of %+v", saw, before)
			}
		}
	}
	switch {
	case len(places) == 0:
	case op.Concurrent && before.Owner != "" && places[0] != before.Length-staged:
		l.fail(Serializable, op, "it saw length %d, but committed at %v", before.Length-staged, places)
	case staged > 0 && places[len(places)-1]+1 != before.Length:
		l.fail(Isolated, op, "it wrote up to length %d, but committed at %v", before.Length, places)
	}
}

// sound checks that the sights are of this tenant's book, undamaged.
func (l *ledger) sound(op *history.Op, sights []history.Sight) bool {
	switch {
	case slices.ContainsFunc(sights, func(s history.Sight) bool { return s.Owner != l.Tenant }):
		l.fail(OwnData, op, "it saw %+v", sights)
	case slices.ContainsFunc(sights, func(s history.Sight) bool { return s.Damaged }):
		l.fail(Whole, op, "it saw %+v", sights)
	default:
		return true
	}
	return false
}

// holds checks that the book passed through a state, between two transactions or at the op's own marks.
func (l *ledger) holds(op *history.Op, s history.Sight) bool {
	if s.Length < 0 || s.Length > len(l.Marks) || l.chains[s.Length] != s.Chain {
		l.fail(Stable, op, "the book never was %+v", s)
		return false
	}
	if s.Length < len(l.Marks) {
		if next := l.Marks[s.Length]; next%history.MaxParts != 0 && next.Op() != op.ID {
			l.fail(Atomic, op, "it saw only a part of op %d", next.Op())
		}
	}
	return true
}
