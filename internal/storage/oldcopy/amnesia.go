package oldcopy

import (
	"context"

	"paddock/internal/base/lease"
	"paddock/internal/storage/oldcopy/watermark"
)

// Amnesiac says whether the worker has started without its marks, and so can't tell its storage from an old copy.
// That outlasts restarts, until [Guard.EndAmnesia].
func (g *Guard) Amnesiac() bool { return g.amnesiac.Load() }

// EndAmnesia is for a worker that has been vouched for, or knows that nothing depends on what a copy would lack.
func (g *Guard) EndAmnesia() {
	g.amnesiac.Store(false)
	g.state.Ask()
}

// Neighbours returns the few workers that this one is in touch with anyway.
func (g *Guard) Neighbours() []string { return g.drawNeighbours(watermark.MaxNeighbours) }

// Poll asks workers for their marks. It says whether storage has shown that of one which is no amnesiac, and how many have said that they are.
func (g *Guard) Poll(ctx context.Context, workers []string) (vouched bool, amnesiacs int, _ error) {
	replies := g.exchangeAll(ctx, workers, readTimeout)
	i, amnesiacs := watermark.Poll(replies)
	if i < 0 {
		return false, amnesiacs, nil
	}
	_, err := g.checkEnrolments(ctx, map[string]lease.Version{workers[i]: replies[i].Version})
	return err == nil, amnesiacs, err
}
