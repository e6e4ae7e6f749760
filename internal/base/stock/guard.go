package stock

import (
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// A Guard applies the table to one request. The zero Guard is that of no client, and refuses nothing.
type Guard struct {
	client *Client
	call   *sqlcall.Call
	policy Policy
	tenant string
}

// NewGuard takes a call that stays as it is for as long as the guard is used. With no policy, every [Rule] is lifted.
func NewGuard(call *sqlcall.Call, policy Policy, tenant string) Guard {
	if c := Recognise(call); c != unknown {
		return Guard{c, call, policy, tenant}
	}
	return Guard{}
}

// Client returns the request's.
func (g *Guard) Client() *Client {
	if g.client == nil {
		return unknown
	}
	return g.client
}

// ForgetsFailure says whether the client would go on outside its transaction if this request of the call failed.
func (g *Guard) ForgetsFailure(r *sqlcall.Request) bool {
	return g.client != nil && g.client.forgets != nil && g.client.forgets(r)
}

// A Statement is what a guard needs to know of one.
type Statement struct {
	SQL        []byte
	Positional int  // how many arguments it has by position
	Described  bool // it is only to be described
	Opens      bool // it begins a transaction that its request leaves open
}

// Check returns the refusal of a statement, or nil. A ROLLBACK is never refused.
func (g *Guard) Check(s Statement) error {
	if g.client == nil || sqltext.Classify(s.SQL) == sqltext.Rollback {
		return nil
	}
	if err := g.enforce(g.client.everything); err != nil || g.client.check == nil {
		return err
	}
	return g.client.check(g, s)
}

// Bars says whether the call would open a stream for a client that is refused. That must get no baton, with which its
// next call might pass for another client's.
func (g *Guard) Bars() bool {
	return g.client != nil && len(g.call.Baton) == 0 && g.enforce(g.client.everything) != nil
}

// CascadeError returns the error for a statement of that kind in which a foreign key's action would change a row, or nil if it may.
func (g *Guard) CascadeError(kind sqltext.Kind) error {
	if g.client == nil || g.client.cascades == nil || !kind.Writes() || !isWriteBatch(g.call) {
		return nil
	}
	return g.enforce(g.client.cascades)
}

// CheckRow refuses a row that the client would read wrongly.
func (g *Guard) CheckRow(values []sqlcall.Value) error {
	if g.client == nil || g.client.integers == nil || !slices.ContainsFunc(values, func(v sqlcall.Value) bool { return v.Type == sqlcall.Integer && inexact(v.Int) }) {
		return nil
	}
	return g.enforce(g.client.integers)
}

// CheckEffect returns the rule that refuses an insert whose rowid the client would read wrongly, or nil. The caller must undo that insert.
func (g *Guard) CheckEffect(e sqlcall.Effect) *Rule {
	if g.client != nil && e.Inserted && inexact(e.RowID) && g.enforce(g.client.integers) != nil {
		return g.client.integers
	}
	return nil
}

func inexact(n int64) bool { return n > 1<<53 || n < -1<<53 }

// enforce takes a rule that covers the call, or nil.
func (g *Guard) enforce(rule *Rule) error {
	if rule != nil && g.policy != nil && g.policy.Refuses(rule, g.tenant) {
		return rule.StatementError()
	}
	return nil
}
