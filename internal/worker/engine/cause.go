package engine

import (
	"sync/atomic"
)

// A cause is why a stream has lost its transaction, or what only its writer could hold. It decides nothing but
// the error. Batons carry its number, so add new ones at the end.
type cause uint8

const (
	unknownCause cause = iota
	bySQLite
	byLimit
	byOperator
	bySilence
	byBlocking
	byIdleness
	byRefusal
	byHandover
	byNewWriter
	bySevering
	byDump
	byScript
	byFailedCommit
	byLostAnswer
	byCommit // of an earlier request with the same baton
	byMissedCommit
	causes
)

var causeTexts = [causes]string{
	unknownCause:   "of something that its writer no longer remembers, or the baton is not the latest",
	bySQLite:       "an earlier statement failed in a way that ends a transaction, as with OR ROLLBACK",
	byLimit:        "an earlier statement met a limit or was interrupted, as its own error said",
	byOperator:     "an operator cancelled it. It was refused with CONFLICT: it must not be run again", // which our clients don't repeat: see [hrana.LostToRefusal]
	bySilence:      "it was silent for 60 s",
	byBlocking:     "it was silent while other writers waited, which is allowed for 5 s at most",
	byIdleness:     "the stream was idle for 5 minutes",
	byRefusal:      "an earlier request was refused, as its own error said",
	byHandover:     "the tenant was moved or put to sleep",
	byNewWriter:    "the tenant has since been moved, put to sleep, or taken over from a writer that failed",
	bySevering:     "an earlier request ran a statement in it and then closed its stream",
	byDump:         "it was loading a dump into a tenant that has taken migrations",
	byScript:       "a step of a batch failed, and the batch's own ROLLBACK then ran",
	byFailedCommit: "the COMMIT that had its idempotency key failed or was skipped",
	byLostAnswer:   "its client never got the answer to an earlier request",
	byCommit:       "an earlier request has used its baton",
	byMissedCommit: "its COMMIT failed, or was skipped after an error",
}

// witnessed says whether the writer saw the rollback. If not, the client may have missed the answer to its COMMIT.
func (c cause) witnessed() bool {
	return c != unknownCause && c != byNewWriter && c != byRefusal && c < causes
}

func (c cause) String() string {
	if c >= causes { // from a later release's baton
		c = unknownCause
	}
	return causeTexts[c]
}

// lateCauses remembers why streams have lately lost something between two requests, when no baton could be told.
// Each entry is a baton's stream plus its seq, with the cause in place of the last byte.
type lateCauses [1 << 14]atomic.Uint64

func (l *lateCauses) add(s *stream, why cause) {
	l[(s.id+s.seq)%uint64(len(l))].Store((s.id+s.seq)&^0xff | uint64(why))
}

func (l *lateCauses) of(b *baton) cause {
	sum := b.stream + b.seq
	if entry := l[sum%uint64(len(l))].Load(); entry&^0xff == sum&^0xff {
		return cause(entry)
	}
	return unknownCause
}
