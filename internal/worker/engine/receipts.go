package engine

import (
	"fmt"
)

var errKeyedTooLate = fmt.Errorf("%w: keyed_transaction must be the body's first field, so no gateway may change the order of those", ErrBadRequest)

var errKeyedInParts = fmt.Errorf("%w: a body with keyed_transaction can't both commit and leave a transaction open, since its key "+
	"stands for one commit. Send what comes before the BEGIN, or after the COMMIT, in a request of its own", ErrBadRequest)

// mayHaveReceipt says whether an earlier attempt could have left one (E3).
func (p *pipeline) mayHaveReceipt() bool {
	return p.exec.orphaned || p.exec.turn == writing && (p.exec.plan.Ends || !p.exec.state.Inside())
}

// needsReceipt says, after the request has run, whether any attempt at it could commit (E2).
// Statements that are sure to be inside a transaction can't. Their stream keeps their answer, unless they end it.
func (p *pipeline) needsReceipt() bool {
	switch plan := &p.exec.plan; {
	case p.exec.turn != writing:
		return false
	case p.db.pages.Writer().Drafted() || p.exec.exposed:
		return true
	case p.req.tape.lent(): // it has been answered, and no attempt at it can commit
		return false
	case p.req.KeyedTransaction: // one that never came to its COMMIT leaves the key for the next run
		return plan.Concludes && plan.Begins || p.exec.stream != nil && p.exec.stream.committing
	default:
		return plan.Concludes || plan.Commits || plan.Risks || plan.Writes && (plan.Ends || !p.exec.open())
	}
}
