package lifecycle

import "paddock/internal/base/fault"

// A Phase is where a tenure is in its life.
type Phase uint8

// The phases.
const (
	Opening  Phase = iota // it has the lease, but hasn't read its data
	Serving               // it has both
	Draining              // it is about to leave, for some [Reason], and may yet stay
	Closed                // for good
)

// A Reason is why a tenant drains.
type Reason uint8

// The reasons.
const (
	Staying  Reason = iota // it doesn't
	Idleness               // nobody uses it, so it goes to sleep
	Sleeping               // it has been told to sleep
	Deletion               // it is being deleted or purged
	Handover               // another worker is to take it over
)

// A State is a tenure's phase and its requests at one moment. It is one word, so that a request counts itself and
// learns the phase in one step, with no lock. The counts have the high bits, so no overflow can change the phase.
type State uint64

const (
	reasonBits State = 1<<3 - 1
	loaded     State = 1 << 3
	moving     State = 1 << 4
	closed     State = 1 << 5

	firstCount = 7
	countWidth = 19
)

// A Class says what a request asks of its tenant's life. Its value is what it adds to the state.
type Class State

// The classes.
const (
	// A Poll only looks, and may come without a pause, so it keeps no tenant awake. It waits for an idle sleep as an operation does.
	Poll Class = 0
	// A Statement is SQL. If the tenant leaves first it has had no effect, or has a receipt, so it can be sent again.
	Statement Class = 1 << firstCount
	// A Transaction is SQL that continues one. No other writer could repeat its answer, so a drain waits for it (J4).
	Transaction = Statement << countWidth
	// An Operation, such as a fork or a migration, would have to begin again. So no idle sleep overlaps one (J3).
	Operation = Transaction << countWidth
)

// Count returns how many of a class have been admitted, and haven't left.
func (s State) Count(c Class) int {
	return int(s & (State(c)<<countWidth - State(c)) / State(max(c, 1)))
}

// Phase returns the phase.
func (s State) Phase() Phase {
	switch {
	case s&closed != 0:
		return Closed
	case s.Reason() != Staying:
		return Draining
	case s&loaded != 0:
		return Serving
	}
	return Opening
}

// Reason returns why the tenant drains.
func (s State) Reason() Reason { return Reason(s & reasonBits) }

// Moving says whether a move is under way. For most of one the tenant serves, while its target is warmed.
func (s State) Moving() bool { return s&moving != 0 }

// Quiet says whether no request is counted, and no move is under way.
func (s State) Quiet() bool { return s>>firstCount == 0 && !s.Moving() }

// Delegates says whether a standby or a proxy may finish an answer's wait. Neither could once the tenure has ended (J4).
func (s State) Delegates() bool {
	return s&(moving|reasonBits) == 0 || fault.Off(fault.J4Delegation)
}
