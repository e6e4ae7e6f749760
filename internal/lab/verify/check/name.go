package check

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"paddock/internal/lab/verify/history"
)

// The answers that are right or wrong depending on what happened before.
const (
	alreadyExists = "ALREADY_EXISTS"
	noTenant      = "TENANT_NOT_FOUND"
	unauthorized  = "UNAUTHORIZED"
	noTable       = "SQLITE_ERROR"
	readOnly      = "SQLITE_READONLY"
	tooLarge      = "TRANSACTION_TOO_LARGE"
)

// declined says whether the answer is one of those, in an episode, where [name.after] judges it.
func declined(op *history.Op, s history.Send) bool {
	return op.Theme != "" && slices.Contains([]string{alreadyExists, noTenant, unauthorized, noTable, readOnly, tooLarge}, s.Code)
}

func changes(step history.Step) bool {
	return slices.Contains([]history.Step{history.Creation, history.Deletion, history.Revoke, history.Limit, history.Restore}, step)
}

// A name is the specification of one tenant name: all that clients can learn of it at one moment.
type name struct {
	exists bool
	born   time.Duration // when its creation was asked for
	gone   time.Duration // when a client first learned of the last deletion
	id     string        // empty until a client has seen it
	book   history.Sight // zero if it has no tables
	kept   history.Sight // the book of the last deleted tenant, in an episode that undeletes
	tokens uint64        // a bit for each that works
	limit  int64
	asked  time.Duration // when the latest Show that has given a limit began
}

func (n name) String() string {
	if !n.exists {
		return "no tenant"
	}
	return fmt.Sprintf("id %.8s, length %d, chain %d, tokens %b, limit %d", n.id, n.book.Length, n.book.Chain, n.tokens, n.limit)
}

// after returns the name after an event, and whether the event's answer is right for this moment.
func (n name) after(e event) (name, bool) {
	deleted := e.Step == history.Deletion && e.Succeeded()
	if !n.exists && (deleted || e.Code == noTenant) {
		n.gone = min(n.gone, e.End)
	}
	if !n.exists && deleted {
		return n, e.Start <= n.gone // deletions that race may all succeed
	}
	if codes := n.objections(e); codes != nil {
		return n, e.Unknown() || slices.Contains(codes, e.Code) && (e.Code != tooLarge || e.Limit == n.limit)
	}
	if e.Unknown() {
		// A worker that has given up leaves no attempt that could reach a tenant created since.
		if next, ok := n.apply(e); ok && (e.Status != http.StatusGatewayTimeout || n.born <= e.End) {
			return next, true
		}
		return n, true
	}
	next, ok := n.apply(e)
	return next, ok && e.Code == ""
}

// objections returns the codes that the event may get if it has to be declined, and otherwise nil.
func (n name) objections(e event) []string {
	withToken := e.op.Token != 0 && e.Step != history.Mint && e.Step != history.Admin
	switch {
	case e.op.Revives && n.kept == history.Sight{}:
		return []string{noTenant}
	case e.Step == history.Creation && n.exists:
		return []string{alreadyExists}
	case e.Step == history.Creation:
		return nil
	case withToken && n.tokens&(1<<e.op.Token) == 0:
		return []string{unauthorized, noTenant}
	case !n.exists:
		return []string{noTenant}
	case !slices.Contains([]history.Step{history.Read, history.Write, history.Audit}, e.Step):
		return nil
	case e.Step == history.Write && e.op.ReadOnly && n.book == history.Sight{}:
		return []string{readOnly, noTable}
	case n.book == history.Sight{}:
		return []string{noTable}
	case e.Step == history.Write && e.op.ReadOnly:
		return []string{readOnly}
	case e.op.Oversized && n.limit != 0:
		return []string{tooLarge}
	}
	return nil
}

// apply carries out an event that nothing stands against.
func (n name) apply(e event) (name, bool) {
	switch e.Step {
	case history.Creation:
		n = name{exists: true, born: e.Start, book: e.op.Content, kept: n.kept}
		if e.op.Revives {
			n.book = n.kept
		}
	case history.Deletion:
		book := n.book
		n = name{gone: e.deadline()}
		if e.op.Theme == history.Revival {
			n.kept = book
		}
	case history.Mint:
		n.tokens |= 1 << e.op.Token
	case history.Revoke:
		n.tokens = 0
	case history.Limit:
		if e.deadline() < n.asked { // that Show should have had it
			return n, false
		}
		n.limit = e.op.Limit
	case showLimit:
		n.asked = max(n.asked, e.asked)
	case history.Restore:
		n.book = e.op.Content
	case history.Write:
		for part := range e.op.Parts {
			n.book.Length, n.book.Chain = n.book.Length+1, history.NextChain(n.book.Chain, e.op.Mark(part))
		}
		return n, e.leaves == nil || *e.leaves == n.book
	}
	if n.id == "" {
		n.id = e.TenantID
	}
	rightID := e.TenantID == "" || e.TenantID == n.id
	rightLimit := e.Step != showLimit || e.Limit == n.limit
	return n, rightID && rightLimit && (len(e.Saw) == 0 || e.Saw[0] == n.book)
}
