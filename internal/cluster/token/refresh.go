package token

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/parallel"
)

const (
	// refreshWait is how long a request waits for the latest ring. It comes on top of the router's 9 s.
	refreshWait = 500 * time.Millisecond
	// refreshLimit is how long the read goes on, for the requests that follow.
	refreshLimit = 5 * time.Second
	refreshGap   = 100 * time.Millisecond
)

// A refresher reads the ring from storage, one read at a time and with a gap, however many ask.
type refresher struct {
	read func(context.Context) (Ring, error)
	turn chan struct{} // held for a read and the gap after it
	next singleflight.Group
}

// latest returns the result of a read that began after the call.
func (r *refresher) latest(ctx context.Context) (Ring, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshWait)
	defer cancel()
	return parallel.Share(ctx, &r.next, "", r.readInTurn)
}

func (r *refresher) readInTurn() (Ring, error) {
	r.turn <- struct{}{}
	defer func() { time.AfterFunc(refreshGap, func() { <-r.turn }) }()
	r.next.Forget("") // whoever asks from now on needs the read after this
	ctx, cancel := context.WithTimeout(context.Background(), refreshLimit)
	defer cancel()
	return r.read(ctx)
}
