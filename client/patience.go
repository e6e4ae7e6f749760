package client

import (
	"cmp"
	"context"
	"time"

	"paddock/internal/base/patience"
)

type patienceInContext struct{}

// WithPatience lets the cluster keep SQL that is sent with the returned context waiting for so long, in place of
// the usual 9 s or the token's own. It suits a report that had better be late than refused. The most is 5 minutes.
func WithPatience(ctx context.Context, d time.Duration) context.Context {
	return context.WithValue(ctx, patienceInContext{}, min(max(d, time.Millisecond), patience.Most))
}

func patienceOf(ctx context.Context, token string) time.Duration {
	d, _ := ctx.Value(patienceInContext{}).(time.Duration)
	return cmp.Or(d, patience.OfToken([]byte(token)))
}
