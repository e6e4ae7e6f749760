package stock

import (
	"fmt"

	"paddock/api"
	"paddock/internal/base/sqlcall"
)

// A Rule refuses calls in which a client may lose data or answer wrongly, along with the correct calls that look the same.
// So the operator can lift it.
type Rule struct {
	Name   string // in `paddock clients`
	Covers string // what it refuses
	Fault  string // what the client gets wrong

	instead string
}

// Named returns the rule with that name, or nil.
func Named(name string) *Rule {
	for _, r := range Rules {
		if r.Name == name {
			return r
		}
	}
	return nil
}

func (r *Rule) message() string {
	return fmt.Sprintf("Paddock refuses %s, because %s, with no error. %s. To accept that risk, an operator can lift this refusal with `paddock clients allow %s`",
		r.Covers, r.Fault, r.instead, r.Name)
}

// Err returns the refusal of a whole request.
func (r *Rule) Err() error { return api.Errorf(api.Forbidden, "%s", r.message()) }

// StatementError goes inside an answer, since some clients show only the status of a request that is refused.
func (r *Rule) StatementError() error { return sqlcall.NewError(string(api.Forbidden), r.message()) }

// A Policy has the operator's decisions.
type Policy interface {
	// Refuses hears of each call that a rule covers, and says whether the rule is in force.
	Refuses(rule *Rule, tenant string) bool
}
