package sqlcall

// A Header is all that those who only pass a call on may know of it. Each process reads it once, where the call comes in.
// Nobody has checked it, so it may decide when a call runs and how it is refused, but not whether its transaction commits.
type Header struct {
	Purpose     Purpose
	Transaction Transaction
	// KeyedTransaction says that the call's idempotency key stands for its whole transaction, and not for this call alone.
	KeyedTransaction bool
	// Loan names its transaction if a standby has borrowed that, or may. Otherwise it is 0.
	Loan uint64
}

// A Purpose says what a call is for.
type Purpose uint8

// The purposes. All but the first are for a WebSocket's upkeep, and have no requests.
const (
	RunSQL      Purpose = iota
	CheckToken          // any worker answers once it has accepted the token, without waking the tenant
	RenewCursor         // its token replaces that of the running cursor with the same request id
)

// A Transaction is the state in which a call's sender takes its session to be.
type Transaction uint8

// The states.
const (
	NoTransaction Transaction = iota // or one that is known to be lost
	Turnless                         // it may still commit, and nobody waits for it
	HoldsTurn                        // the tenant's other writers may be waiting for it
)

// InTransaction says whether the call belongs to a transaction that may still commit.
func (h Header) InTransaction() bool { return h.Transaction != NoTransaction }

// HasTurn says whether that transaction has the write turn.
func (h Header) HasTurn() bool { return h.Transaction == HoldsTurn }
