package worker

import (
	"cmp"
	"context"
	"errors"
	"time"

	"paddock/internal/base/clusterid"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
)

const (
	// A worker waits so long to be enrolled before it listens, and so long for each token after that.
	enrolWaitAtStart = 2 * time.Second
	enrolWait        = 400 * time.Millisecond
)

var errNotEnrolled = errors.New("this worker hasn't reached storage since it started, so it doesn't know which tokens were revoked")

// followKeys returns an authority that follows the cluster record. It takes no token before the worker is
// enrolled, by this start or an earlier one, since only then does it have every earlier revocation, and is told of every later one.
func (w *worker) followKeys() *token.Authority {
	tokens := token.New(w.Node.Key(), func(ctx context.Context) (token.Ring, error) {
		if !w.enrolledWithin(enrolWait) {
			return token.Ring{}, cmp.Or(w.binding.Wrong(), errNotEnrolled)
		}
		record, err := w.records.Refresh(ctx)
		if err != nil {
			return token.Ring{}, err
		}
		return ringOf(record)
	})
	tokens.Clock, tokens.Sure = w.clock, w.records.Informed()
	tokens.KeyOf = func(id clusterid.ID) []byte { return id.Key(w.Node.Secret) }
	w.records.OnChange(func(record *cluster.Record) {
		if ring, err := ringOf(record); err != nil {
			w.fail(err) // or retired keys would go on working
		} else {
			tokens.SetRing(ring)
		}
	})
	return tokens
}

func (w *worker) enrolledWithin(wait time.Duration) bool {
	select {
	case <-w.records.Informed():
		return true
	case <-time.After(wait):
		return false
	}
}

func ringOf(record *cluster.Record) (token.Ring, error) {
	ring, err := token.ParseRing(record.Keys)
	ring.Version = record.Version
	return ring, err
}
