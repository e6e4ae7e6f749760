package cluster

import (
	"context"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
)

// Edition rises with each release whose workers can't work with the last one's. Those of 0.2.0 name none.
const Edition = 1

const upgradePoll = 20 * time.Millisecond

// OtherEdition says whether m is a running worker that this one can't work with.
func (m Member) OtherEdition() bool { return m.Role == Worker && m.Up() && m.Edition != Edition }

// outnumbering returns the running workers of other editions, if they are no fewer than this one's peers.
func (v *View) outnumbering(self string) (others []string) {
	peers := 0
	for _, m := range v.Workers() {
		if m.OtherEdition() {
			others = append(others, m.Name)
		} else if m.Up() && m.Name != self {
			peers++
		}
	}
	if len(others) < peers {
		return nil
	}
	return others
}

// AwaitCluster waits for a view, or for viewWait if the coordinators don't answer and the cache has none that will do.
// It then waits for as long as the cluster runs on another edition, and has this worker listed as down meanwhile.
func (n *Node) AwaitCluster(ctx context.Context, viewWait time.Duration) error {
	var told []string
	for began := time.Now(); ; {
		view := n.View()
		others := view.outnumbering(n.config.Name)
		switch {
		case view.Live && len(others) > 0:
			if !slices.Equal(others, told) {
				n.SetState(Down)
				n.config.Logger.Error("waiting, since these workers run a release that can't work with this one: "+
					"for this upgrade, stop every worker, upgrade them all, and start them", "workers", others)
				told = others
			}
		case view.Live, len(others) == 0 && n.isReady():
			n.SetState(Up)
			return nil
		case len(told) == 0 && time.Since(began) > viewWait:
			n.config.Logger.Warn("the coordinators don't answer, so this worker may know of no other yet")
			return nil
		}
		if !ctxtime.Sleep(ctx, upgradePoll) {
			return ctx.Err()
		}
	}
}

func (n *Node) isReady() bool {
	select {
	case <-n.ready:
		return true
	default:
		return false
	}
}
