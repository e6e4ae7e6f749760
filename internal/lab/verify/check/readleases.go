package check

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"paddock/internal/lab/verify/history"
)

// freezes are all the times for which a process stood still together with its clock, in the order of their ends.
type freezes []history.Freeze

func freezesOf(faults []history.Fault) (all freezes) {
	for _, f := range faults {
		all = append(all, f.Freezes...)
	}
	slices.SortFunc(all, func(a, b history.Freeze) int { return cmp.Compare(a.End, b.End) })
	return all
}

// lateBy is for how long a transaction may be answered late, by the clocks that were frozen, as docs/guarantees.md has it.
const lateBy = 300 * time.Millisecond

// asOf returns the moment from which a send's answer must respect every commit and revocation. That is its start, but for the one cost of read leases:
// it is a statement of a transaction that has been answered before and doesn't commit, and both its proxy and the worker that runs it have been frozen.
// That worker is the writer, unless the baton says that it may be a standby. No answer says which.
func (all freezes) asOf(op *history.Op, i int) time.Duration {
	begin, s := op.Sends[0], op.Sends[i]
	commits := func(s history.Send) bool { return s.Step == history.Commit && s.OK() }
	if len(all) == 0 || s.Worker != history.Proxy || !s.Timed || !slices.Contains([]history.Step{history.Stage, history.Slip, history.Linger}, s.Step) ||
		begin.Step != history.Begin || !begin.OK() || begin.Writer != s.Writer || slices.ContainsFunc(op.Sends, commits) {
		return s.Start
	}
	byHolder := s.Start
	for _, f := range all {
		if f.Node == s.Writer || s.Lent && f.Node != history.Proxy {
			byHolder = min(byHolder, all.recent(f.Node, s))
		}
	}
	return max(begin.Start, byHolder, all.recent(history.Proxy, s))
}

// recent returns the moment that was lateBy before a send by the node's clock, if that has stood still since. Otherwise it returns the send's start.
func (all freezes) recent(node string, s history.Send) time.Duration {
	at, left, stood := s.Start, lateBy, false
	for _, f := range slices.Backward(all) {
		if ran := max(at-f.End, 0); f.Node == node && f.Start < s.End && ran < left {
			at, left, stood = min(at, f.Start), left-ran, true
		}
	}
	if !stood {
		return s.Start
	}
	return at - left
}

// checkRevoked checks that a transaction gets no answer once the revocation of its own token has succeeded.
func checkRevoked(r *Report, op *history.Op, frozen freezes) {
	for _, revocation := range op.Sends {
		if revocation.Step != history.Revoke || !revocation.Succeeded() {
			continue
		}
		for i, s := range op.Sends {
			if frozen.asOf(op, i) > revocation.End && s.OK() && s.Step != history.Revoke && s.Step != history.Rollback {
				r.fail(Revokes, op, "send %d succeeded after the revocation", i)
			}
		}
	}
}

// revokedBy says whether a send is rightly refused, since its op had begun to revoke its token.
func revokedBy(op *history.Op, s history.Send) bool {
	return s.Status == http.StatusUnauthorized && slices.ContainsFunc(op.Sends, func(o history.Send) bool { return o.Step == history.Revoke && o.Start < s.End })
}
