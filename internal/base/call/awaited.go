package call

import (
	"context"

	"paddock/api"
)

// ErrAbandoned refuses a call whose caller has hung up, and may since have done other things that the call would undo.
var ErrAbandoned = api.Errorf(api.Unavailable, "the caller closed its connection before this was done")

type clientKey struct{}

// WithClient returns a context for the work that a client waits for.
func WithClient(ctx context.Context, c Client) context.Context {
	return context.WithValue(ctx, clientKey{}, c)
}

// CheckAwaited returns [ErrAbandoned] if that client has hung up. Otherwise, whatever was read before was true during its call.
func CheckAwaited(ctx context.Context) error {
	if c, ok := ctx.Value(clientKey{}).(Client); ok && c.HungUp() {
		return ErrAbandoned
	}
	return nil
}
