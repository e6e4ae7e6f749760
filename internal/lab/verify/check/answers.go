package check

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

const (
	streamExpired = "STREAM_EXPIRED"
	busy          = "SQLITE_BUSY"
	constraint    = "SQLITE_CONSTRAINT" // some writes ask for this error
)

// checkAnswers checks what can be judged from one op alone.
func checkAnswers(r *Report, op *history.Op, faults []history.Fault) {
	var verdict *history.Send // the first answer to the op's key
	lost := false
	for i, s := range op.Sends {
		if s.Garbled {
			r.fail(Documented, op, "send %d is garbled", i)
			continue
		}
		if behind(s) && !s.Unknown() && slices.ContainsFunc(op.Sends, func(o history.Send) bool { return o.Step == s.Step && o.OK() && o.End < s.Start }) {
			r.fail(SameAnswer, op, "send %d was refused for a migration, after its key had applied", i)
		}
		if declined(op, s) || behind(s) || s.Code == "NODE_NOT_FOUND" && removed(faults, op.To, s.End) ||
			s.Code == "OUT_OF_RANGE" && op.At != 0 && skewed(faults, s.End) {
			continue
		}
		if promise, ok := permitted(s); !ok && !refusedUnread(s) && !revokedBy(op, s) && !conflicted(op, s) && !gaveUpOnRowIDs(faults, s) {
			r.fail(promise, op, "send %d must not get this answer", i)
		}
		if op.To != "" && s.Status == http.StatusConflict && !mayRefuseMove(faults, op.To, s) {
			r.fail(Documented, op, "send %d, a move to a healthy worker, was refused", i)
		}

		if s.Answered() && (s.Step == history.Write || s.Step == history.Commit) {
			if verdict == nil {
				verdict = &op.Sends[i]
			} else if s.Code != verdict.Code || s.Code != streamExpired && s.Digest != verdict.Digest {
				r.fail(SameAnswer, op, "send %d got another answer", i)
			}
		}

		outside := s.Step == history.Admin || s.Step == history.Cancel || s.Step == history.Revoke // calls about the transaction, not on its stream
		if lost && s.OK() && s.Step != history.Rollback && !outside {
			r.fail(Atomic, op, "send %d succeeded in a transaction that was lost", i)
		}
		lost = lost || (s.Code == streamExpired || refusedUnread(s) || s.Code == busy && op.BySetting || gaveUpOnRowIDs(faults, s) && s.Step != history.Write && s.Step != history.Fixed) && s.Step != history.Commit
	}
}

// checkListing checks the names in a listing, or in a query or a fix across tenants, if the op is one and reached its end.
func checkListing(r *Report, op *history.Op, books []history.Book) {
	if len(op.Sends) == 0 || !op.Sends[len(op.Sends)-1].Last {
		return
	}
	promise := Listed
	if op.Sends[0].Step == history.Stream {
		promise = Reaches
	}
	var names []string
	for _, s := range op.Sends {
		names = append(names, s.Names...)
	}
	if !slices.IsSorted(names) || len(slices.Compact(slices.Clone(names))) != len(names) {
		r.fail(promise, op, "it has %q", names)
	}
	for _, book := range books {
		if !slices.Contains(names, book.Tenant) {
			r.fail(promise, op, "it lacks %s", book.Tenant)
		}
	}
}

// removed says whether the removal of a worker had begun by some time.
func removed(faults []history.Fault, worker string, by time.Duration) bool {
	return slices.ContainsFunc(faults, func(f history.Fault) bool {
		return f.Kind == history.Removed && f.Start <= by && slices.Contains(f.Victims, worker)
	})
}

// mayRefuseMove says whether a fault could have made the target seem down, draining or too slow to take a tenant.
// A fault ends when one worker says that all is well, and others hear of that later.
func mayRefuseMove(faults []history.Fault, target string, s history.Send) bool {
	return removed(faults, target, s.End) || slices.ContainsFunc(faults, func(f history.Fault) bool {
		if f.End += patience / 3; slices.Contains(f.Victims, target) {
			f.End += patience
		}
		return overlaps(f, s)
	})
}

// refusedUnread says whether a worker may have refused a large statement of a transaction without reading it. The proxy has given that a key,
// so for all that the worker knows, an earlier send has committed. The transaction is lost all the same.
func refusedUnread(s history.Send) bool {
	return s.Step == history.Stage && s.Worker == history.Proxy && s.Status == http.StatusOK && s.Code == "OUTCOME_UNKNOWN"
}

// conflicted says whether the send rightly failed because of another transaction.
func conflicted(op *history.Op, s history.Send) bool {
	early := op.BySetting && s.Step != history.Begin && s.Step != history.Rollback
	return s.Code == busy && (early || s.Step == history.Stage && overtaken(op) || s.Step == history.Commit && op.Concurrent)
}

// gaveUpOnRowIDs says whether the send's statement waited its whole time for another that was adding rows, while that one may have lacked storage.
// Only others' faults excuse that: none of the nemesis's own may cause it.
func gaveUpOnRowIDs(faults []history.Fault, s history.Send) bool {
	const wait = 5 * time.Second
	adds := slices.Contains([]history.Step{history.Write, history.Fixed, history.Stage, history.Slip, history.Commit}, s.Step)
	return adds && s.Code == busy && strings.Contains(s.Message, "adding rows") && s.End-s.Start >= wait &&
		slices.ContainsFunc(faults, func(f history.Fault) bool { return f.Foreign && f.Compound && overlaps(f, s) })
}

// overtaken says whether the op is a transaction that could write nothing, because another wrote
// between its read and its first write. As in SQLite, its COMMIT then succeeds, and is empty.
// Transactions wait their turn, so that may happen only to one that was slow, or was taken for a reader.
func overtaken(op *history.Op) bool {
	const keepsItsTurn = 250 * time.Millisecond
	return op.Deferred && len(op.Sends) > 1 && op.Sends[1].Code == busy &&
		(op.Surprising || op.Sends[1].End-op.Sends[0].Start >= keepsItsTurn)
}

// permitted says whether the interface allows this kind of answer to this step, and otherwise which
// promise it breaks.
func permitted(s history.Send) (Promise, bool) {
	if s.Status == history.NotSent || s.Status == history.Broken {
		return "", true
	}
	transient := s.Unknown() || retryable(s)
	switch s.Step {
	case history.Reuse:
		return SameAnswer, transient || s.Status == http.StatusUnprocessableEntity
	case history.Trespass:
		return OwnData, transient || s.Status == http.StatusForbidden
	case history.Ghost:
		return StaysDeleted, transient || s.Status == http.StatusNotFound
	case history.Admin:
		// For a move's 409, see mayRefuseMove.
		return Documented, transient || s.Status/100 == 2 || s.Status == http.StatusConflict
	case history.OutOfScope:
		return Scoped, transient || s.Status == http.StatusForbidden
	case history.Grant, history.InScope:
		return Scoped, transient || s.Succeeded()
	case history.Withdraw: // an earlier send may have done it
		return Scoped, transient || s.Succeeded() || s.Status == http.StatusNotFound
	case history.Withdrawn: // see checkOversight
		return Scoped, transient || s.Succeeded() || s.Status == http.StatusUnauthorized
	case history.Cancel: // the transaction may have ended by itself
		return Documented, transient || s.Succeeded() || s.Status == http.StatusNotFound
	case history.BackUp:
		return "", true
	case history.Unpack:
		return BackedUp, s.OK()
	case history.Schema:
		return Migrates, s.OK() || transient || s.Across && s.Code == "WRONG_SCHEMA"
	case history.Scan: // it may fail part-way, with any error
		return Documented, s.Status == http.StatusOK || transient
	case history.List, history.Inquiry, history.Progress, history.Migrate, history.Spoil, history.Stay, history.Creation, history.Deletion, history.Show, history.Mint, history.Revoke, history.Limit, history.Restore:
		return Documented, s.Succeeded() || transient
	case history.Stage, history.Slip, history.Reread, history.Linger:
		// One stock client autocommits its next statements after any status but 200.
		return Atomic, s.OK() || s.Code == streamExpired && s.Status == http.StatusOK
	case history.Begin, history.Commit, history.Rollback:
		return Documented, s.OK() || s.Code == streamExpired || transient
	default:
		return Documented, s.OK() || s.Code == constraint && s.Step == history.Write || transient
	}
}

func retryable(s history.Send) bool {
	return s.Status == http.StatusServiceUnavailable && s.Code == "UNAVAILABLE" ||
		s.Status == http.StatusTooManyRequests && s.Code == "OVERLOADED"
}
