package ctxtime

import (
	"context"
	"time"
)

// WithStall returns a context for work of any size. It ends once moved hasn't been called for patience.
func WithStall(ctx context.Context, patience time.Duration) (_ context.Context, moved func(), cancel context.CancelFunc) {
	ctx, end := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { end(context.DeadlineExceeded) })
	return ctx, func() { timer.Reset(patience) }, func() {
		timer.Stop()
		end(nil)
	}
}
