package check

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"paddock/internal/lab/verify/history"
)

// A span says that, at some moment between start and end, a quantity that never goes down went
// from one value to another. For a read they are the same.
type span struct {
	op         *history.Op
	start, end time.Duration
	from, to   uint64
}

// inversions yields each span that found a lower value than another had left before it started,
// along with that other.
func inversions(spans []span) iter.Seq2[span, span] {
	return func(yield func(late, early span) bool) {
		ended := slices.Clone(spans)
		slices.SortFunc(ended, func(a, b span) int { return cmp.Compare(a.end, b.end) })
		slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
		var highest span
		for _, s := range spans {
			for ; len(ended) > 0 && ended[0].end < s.start; ended = ended[1:] {
				if ended[0].to > highest.to {
					highest = ended[0]
				}
			}
			if s.from < highest.to && !yield(s, highest) {
				return
			}
		}
	}
}

// asOf returns the earliest moment whose data an op's send may show. That is its own start, unless it reads its
// transaction's snapshot, or may repeat the answer to a send that wasn't refused.
func asOf(op *history.Op, i int) time.Duration {
	s := op.Sends[i]
	if _, stays := staysOnSnapshot(op, i); stays {
		return op.Sends[0].Start
	}
	switch s.Step {
	case history.Write, history.Commit:
		for _, other := range op.Sends { // which may overlap, in any order
			if other.Step == s.Step && (other.Answered() || other.Unknown()) {
				s.Start = min(s.Start, other.Start)
			}
		}
	case history.Reread, history.Linger, history.Stage, history.Slip, history.Rollback:
		if op.Parts == 0 || op.Concurrent || op.Deferred && !staged(op.Sends[:i+1]) {
			return op.Sends[0].Start
		}
	}
	return s.Start
}

func staged(sends []history.Send) bool {
	return slices.ContainsFunc(sends, func(s history.Send) bool { return s.Step == history.Stage && s.OK() })
}

// staysOnSnapshot says whether an op's send is the COMMIT of a transaction that couldn't leave its
// snapshot: a concurrent one that conflicts, or a deferred one that was overtaken. It returns the txid of that snapshot.
func staysOnSnapshot(op *history.Op, i int) (snapshot uint64, stays bool) {
	s := op.Sends[i]
	if s.Step != history.Commit || s.TXID == 0 { // an older history lacks the txids of conflicts
		return 0, false
	}
	for _, earlier := range op.Sends[:i] {
		if earlier.Step != history.Commit {
			snapshot = max(snapshot, earlier.TXID)
		}
	}
	return snapshot, op.Concurrent && s.Code == busy || overtaken(op) && s.OK() && !staged(op.Sends[:i])
}

// checkTXIDs checks that each txid names one state of a tenant's book, and that the answers which must show the same have the same txid.
func checkTXIDs(r *Report, ops []*history.Op) {
	states := map[uint64]history.Sight{}
	for _, op := range ops {
		named := map[history.Step]uint64{}
		for i, s := range op.Sends {
			if snapshot, stays := staysOnSnapshot(op, i); stays && s.TXID != snapshot {
				r.fail(TXIDExact, op, "its commit changed nothing, and got txid %d for its snapshot of %d", s.TXID, snapshot)
			}
			step := s.Step
			if step == history.Reread {
				step = history.Begin
			}
			if !s.OK() || s.Socket || !slices.Contains([]history.Step{history.Read, history.Queried, history.Begin, history.Write, history.Commit}, step) {
				continue
			}
			// A hot statement takes its transaction to the latest pages, if that changes nothing that it has seen.
			moves := step == history.Read || s.Step == history.Reread && op.BySetting && s.TXID > named[step]
			if first, again := named[step]; again && !moves && s.TXID != first {
				r.fail(TXIDExact, op, "its %s got txid %d for what had %d", s.Step, s.TXID, first)
			}
			named[step] = s.TXID
			if len(s.Saw) == 0 {
				continue
			}
			saw := s.Saw[len(s.Saw)-1]
			if other, known := states[s.TXID]; known && other != saw {
				r.fail(TXIDExact, op, "it saw %+v at txid %d, where another saw %+v", saw, s.TXID, other)
			}
			states[s.TXID] = saw
		}
	}
}

// checkHeaders checks what one tenant's answers said of its txid and its leases.
func checkHeaders(r *Report, ops []*history.Op, frozen freezes) {
	var txids, leases []span
	writers := map[uint64]string{}
	for _, op := range ops {
		var reached uint64 // by its transaction
		for i, s := range op.Sends {
			// Any worker may report a lost transaction, and that answer reflects no commit.
			if s.Writer == "" || !s.Answered() || s.Code == streamExpired || s.Step == history.Ghost {
				continue
			}
			s.Start = frozen.asOf(op, i)
			if s.TXID != 0 || s.Step != history.Rollback {
				txids = append(txids, span{op, min(asOf(op, i), s.Start), s.End, s.TXID, s.TXID})
				if op.Sends[0].Step == history.Begin && s.Step != history.Past && s.Step != history.Copy {
					if s.TXID < reached {
						r.fail(TXIDRises, op, "its %s got txid %d after its own %d", s.Step, s.TXID, reached)
					}
					reached = max(reached, s.TXID)
				}
			}
			if w, ok := writers[s.Lease]; ok && w != s.Writer {
				r.fail(OneWriter, op, "lease %d was also %s's", s.Lease, w)
			}
			writers[s.Lease] = s.Writer
			if s.Lease != 0 || s.Step != history.Rollback {
				leases = append(leases, span{op, s.Start, s.End, s.Lease, s.Lease})
			}
		}
	}
	r.Leases += len(writers)
	for late, early := range inversions(txids) {
		r.fail(TXIDRises, late.op, "it got txid %d after %s got %d", late.from, describe(early.op), early.to)
	}
	for late, early := range inversions(leases) {
		r.fail(Fenced, late.op, "lease %d answered it, after lease %d had answered %s", late.from, early.to, describe(early.op))
	}
}
