package token

import (
	"context"
	"errors"

	"paddock/internal/base/call"
)

// ErrEnded is the cause of a context whose token has ended.
var ErrEnded = errors.New("the call's token was revoked or rotated out meanwhile")

// A watch is work that must stop when its token ends.
type watch struct {
	source call.Source
	stop   context.CancelCauseFunc
}

// While returns a context for work that a token has ordered. It is cancelled by the [Authority.SetRing] or the fetch of keys that ends the token.
func (a *Authority) While(ctx context.Context, s call.Source) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancelCause(call.WithSource(ctx, s))
	w := &watch{s, stop}
	a.watches.Store(w, nil)
	a.look(w) // at a ring that came since the token was checked
	return ctx, func() {
		a.watches.Delete(w)
		stop(nil)
	}
}

func (a *Authority) lookAtAll() {
	for w := range a.watches.Range {
		a.look(w.(*watch))
	}
}

// look gives a cause that isn't a refusal, since some of the work may have been done.
func (a *Authority) look(w *watch) {
	if a.Recheck(w.source) != nil {
		w.stop(ErrEnded)
	}
}
