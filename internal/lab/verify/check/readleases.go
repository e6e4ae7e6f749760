package check

import (
	"net/http"
	"slices"

	"paddock/internal/lab/verify/history"
)

// freezes are all the times for which a process stood still together with its clock.
type freezes []history.Freeze

func freezesOf(faults []history.Fault) (all freezes) {
	for _, f := range faults {
		all = append(all, f.Freezes...)
	}
	return all
}

// excuse says whether a send's answer may be late: after a later commit, or after its token's revocation. That is the one cost of read leases.
// It is a statement of a transaction that has been answered before and doesn't commit, and both its proxy and a worker have been frozen since that began.
// Any worker will do, since an answer doesn't say whether a borrower gave it.
func (all freezes) excuse(op *history.Op, i int) bool {
	begin, s := op.Sends[0], op.Sends[i]
	frozen := func(proxy bool) bool {
		return slices.ContainsFunc(all, func(f history.Freeze) bool {
			return (f.Node == history.Proxy) == proxy && f.End > begin.Start && f.Start < s.End
		})
	}
	commits := func(s history.Send) bool { return s.Step == history.Commit && s.OK() }
	return len(all) > 0 && s.Worker == history.Proxy && slices.Contains([]history.Step{history.Stage, history.Slip, history.Linger}, s.Step) &&
		begin.Step == history.Begin && begin.OK() && begin.Writer == s.Writer && !slices.ContainsFunc(op.Sends, commits) &&
		frozen(true) && frozen(false)
}

// checkRevoked checks that a transaction gets no answer once the revocation of its own token has succeeded.
func checkRevoked(r *Report, op *history.Op, frozen freezes) {
	for _, revocation := range op.Sends {
		if revocation.Step != history.Revoke || !revocation.Succeeded() {
			continue
		}
		for i, s := range op.Sends {
			if s.Start > revocation.End && s.OK() && s.Step != history.Revoke && s.Step != history.Rollback && !frozen.excuse(op, i) {
				r.fail(Revokes, op, "send %d succeeded after the revocation", i)
			}
		}
	}
}

// revokedBy says whether a send is rightly refused, since its op had begun to revoke its token.
func revokedBy(op *history.Op, s history.Send) bool {
	return s.Status == http.StatusUnauthorized && slices.ContainsFunc(op.Sends, func(o history.Send) bool { return o.Step == history.Revoke && o.Start < s.End })
}
