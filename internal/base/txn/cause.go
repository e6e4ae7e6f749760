package txn

// A Cause is why a stream has lost its transaction, or what only its writer could hold. It decides nothing but
// the error. Batons carry its number, so add new ones at the end.
type Cause uint8

// The causes.
const (
	UnknownCause Cause = iota
	BySQLite
	ByLimit
	ByOperator
	BySilence
	ByBlocking
	ByIdleness
	ByRefusal
	ByHandover
	ByNewWriter
	BySevering
	ByDump
	ByScript
	ByFailedCommit
	ByLostAnswer
	ByCommit // of an earlier request with the same baton
	ByMissedCommit
	ByBorrower
	causes
)

var causeTexts = [causes]string{
	UnknownCause:   "of something that its writer no longer remembers, or the baton is not the latest",
	BySQLite:       "an earlier statement failed in a way that ends a transaction, as with OR ROLLBACK",
	ByLimit:        "an earlier statement met a limit or was interrupted, as its own error said",
	ByOperator:     "an operator cancelled it. It was refused with CONFLICT: it must not be run again", // which our clients don't repeat: see LostToRefusal
	BySilence:      "it was silent for 60 s",
	ByBlocking:     "it was silent while other writers waited, which is allowed for 5 s at most",
	ByIdleness:     "the stream was idle for 5 minutes",
	ByRefusal:      "an earlier request was refused, as its own error said",
	ByHandover:     "the tenant was moved or put to sleep",
	ByNewWriter:    "the tenant has since been moved, put to sleep, or taken over from a writer that failed",
	BySevering:     "an earlier request ran a statement in it and then closed its stream",
	ByDump:         "it was loading a dump into a tenant that has taken migrations",
	ByScript:       "a step of a batch failed, and the batch's own ROLLBACK then ran",
	ByFailedCommit: "the COMMIT that had its idempotency key failed or was skipped",
	ByLostAnswer:   "its client never got the answer to an earlier request",
	ByCommit:       "an earlier request has used its baton",
	ByMissedCommit: "its COMMIT failed, or was skipped after an error",
	ByBorrower:     "the worker that was running it in its caller's zone failed",
}

// Witnessed says whether the writer saw the rollback. If not, the client may have missed the answer to its COMMIT.
func (c Cause) Witnessed() bool {
	return c != UnknownCause && c != ByNewWriter && c != ByRefusal && c < causes
}

func (c Cause) String() string {
	if c >= causes { // from a later release's baton
		c = UnknownCause
	}
	return causeTexts[c]
}
