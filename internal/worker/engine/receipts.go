package engine

import (
	"fmt"
)

var errKeyedInParts = fmt.Errorf("%w: a body with keyed_transaction can't both commit and leave a transaction open, since its key "+
	"stands for one commit. Send what comes before the BEGIN, or after the COMMIT, in a request of its own", ErrBadRequest)

// mayHaveReceipt says whether an earlier attempt could have left one (E3).
func (r *run) mayHaveReceipt() bool {
	return r.orphaned || r.turn == writing && (r.plan.Ends || !r.state.Inside())
}

// needsReceipt says, after the request has run, whether any attempt at it could commit (E2).
// Statements that are sure to be inside a transaction can't. Their stream keeps their answer, unless they end it.
func (r *run) needsReceipt() bool {
	switch p := &r.plan; {
	case r.turn != writing:
		return false
	case r.db.pages.Writer().Drafted() || r.exposed:
		return true
	case r.req.KeyedTransaction: // one that never came to its COMMIT leaves the key for the next run
		return p.Concludes && p.Begins || r.stream != nil && r.stream.committing
	default:
		return p.Concludes || p.Commits || p.Risks || p.Writes && (p.Ends || !r.open())
	}
}
