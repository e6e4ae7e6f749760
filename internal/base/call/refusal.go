package call

import (
	"errors"

	"paddock/api"
	"paddock/internal/base/lease"
)

// A Refusal says why one attempt has no answer. With any code but api.OutcomeUnknown it promises
// that this attempt never ran and never will, and says nothing of other attempts with the same key.
//
// The worker that received the request tries again after api.Unavailable and api.OutcomeUnknown.
// Every other code goes to the client.
type Refusal struct {
	Code    api.Code
	Message string
	Route   lease.Route // with api.Unavailable: who writes the tenant instead, if that is known; with api.TenantNotFound: who writes a later one
	Clock   int64       // with api.KeyExpired: a stamp that the tenant would accept now
	Shed    bool        // as in api.Error
}

// Refuse returns a refusal with a formatted message.
func Refuse(code api.Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Message: api.Errorf(code, format, args...).Message}
}

// Elsewhere refuses a request because another worker writes the tenant.
func Elsewhere(route lease.Route) *Refusal {
	return &Refusal{Code: api.Unavailable, Message: "the tenant's writer is " + route.Writer, Route: route}
}

// AsRefusal returns the Refusal or api.Error in err's chain. Any other error promises nothing, and
// so becomes api.OutcomeUnknown.
func AsRefusal(err error) *Refusal {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r
	}
	if e, ok := errors.AsType[*api.Error](err); ok {
		return &Refusal{Code: e.Code, Message: e.Message}
	}
	return &Refusal{Code: api.OutcomeUnknown, Message: err.Error()}
}

func (r *Refusal) Error() string { return r.Unwrap().Error() }

// Unwrap returns what a client is told.
func (r *Refusal) Unwrap() error { return &api.Error{Code: r.Code, Message: r.Message, Shed: r.Shed} }

// NeverRan says whether the attempt is sure never to commit.
func (r *Refusal) NeverRan() bool { return r.Code != api.OutcomeUnknown }
