package cluster

import (
	"context"
	"errors"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
)

// A worker learns from its enrolment that it has been replaced, or given up with a loss. One that can't reach storage
// would go on committing with its standby, so it has other workers read that for it.

// askEvery leaves time for an answer before [Records.Oust] returns.
const askEvery = time.Second

var errNoEnrolments = errors.New("this worker can't read enrolments either")

// heed ends the worker if its enrolment says so. started is its own start, as known before the enrolment was read.
func (b *Binding) heed(started lease.Number, own lease.Head) {
	if e, err := readEnrolment(own); err == nil && started != 0 && e.replaces(started, b.node.config.site()) {
		b.node.superseded()
	}
}

// looksWork says whether the worker has read its enrolment about as lately as it should have.
func (b *Binding) looksWork() bool {
	at := b.lookedAt.Load()
	return at != nil && time.Since(*at) < lookEvery+markWait
}

// askForEnrolment runs until the node closes. It asks nobody while the worker's own looks work.
func (b *Binding) askForEnrolment() {
	for n := b.node; ctxtime.Sleep(n.ctx, askEvery); {
		started := lease.Number(n.enrolledAt.Load())
		if started == 0 || b.looksWork() {
			continue
		}
		ctx, cancel := context.WithTimeout(n.ctx, askEvery)
		var asking sync.WaitGroup
		for _, m := range b.someOthers(askedInDoubt) {
			asking.Go(func() {
				if settings, err := n.peers.Call(ctx, m.Name, peer.Enrolment, []byte(n.config.Name)); err == nil {
					b.heed(started, lease.Head{Content: lease.Content{Settings: settings}})
				}
			})
		}
		asking.Wait()
		cancel()
	}
}

// tellEnrolment adds no calls to storage that is down or slow for all.
func (b *Binding) tellEnrolment(r *peer.Request) error {
	if !b.looksWork() {
		return errNoEnrolments
	}
	ctx, cancel := context.WithTimeout(r.Context(), askEvery)
	defer cancel()
	state, err := b.Storage().Read(ctx, enrolmentName(string(r.Body)))
	if err != nil {
		return err
	}
	return r.Reply(state.Head.Settings)
}
