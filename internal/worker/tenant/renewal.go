package tenant

import (
	"context"

	"paddock/internal/base/call"
)

// renewableCursor runs one whose token may be replaced meanwhile: see [call.Renewals].
func (a *attempt) renewableCursor(ctx context.Context) (outcome, error) {
	if a.Grant.Source.Expires == 0 {
		return a.cursor(ctx)
	}
	var forget func()
	a.renewed, forget = a.host.cursors.Open(a.Request)
	first, err := a.cursor(ctx)
	if first.rest == nil {
		forget()
		return first, err
	}
	stop := first.rest.stop
	first.rest.stop = func() {
		stop()
		forget()
	}
	return first, err
}

// source returns that of the request's token, or of the one that has renewed it.
func (a *attempt) source() call.Source {
	if a.renewed != nil {
		return *a.renewed.Load()
	}
	return a.Grant.Source
}
