package parallel

import (
	"context"

	"golang.org/x/sync/singleflight"
)

// Share runs work once for all the callers that ask with one key meanwhile.
// A caller whose context ends stops waiting, and the work goes on for the others.
func Share[T any](ctx context.Context, flights *singleflight.Group, key string, work func() (T, error)) (result T, _ error) {
	select {
	case <-ctx.Done():
		return result, ctx.Err()
	case done := <-flights.DoChan(key, func() (any, error) { return work() }):
		result, _ = done.Val.(T)
		return result, done.Err
	}
}

// Signal wakes whoever receives from a channel with room for one. Signals that come before it receives count as one.
func Signal(ch chan<- struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}
