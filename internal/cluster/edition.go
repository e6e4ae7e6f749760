package cluster

import (
	"context"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
)

// Edition tells the releases that have levels from those before, with which they can't work. It was 1 in 0.3.0, and rises no more.
const Edition = 2

const upgradePoll = 20 * time.Millisecond

// OtherEdition says whether m is a running worker that this one can't work with.
func (m Member) OtherEdition() bool { return m.Role == Worker && m.Up() && m.Edition != Edition }

// editions returns the workers that were last heard of as of other editions, and how many of its own run beside self.
// The former count even if they are listed as down, since this edition's coordinators never hear from them.
func (v *View) editions(self string) (others []string, peers int) {
	for _, m := range v.Workers() {
		if m.Edition != Edition {
			others = append(others, m.Name)
		} else if m.Up() && m.Name != self {
			peers++
		}
	}
	return others, peers
}

// AwaitCluster waits for a view, or for viewWait if the coordinators don't answer and the cache has none.
// It then waits for as long as the cluster runs on another edition, and has this worker listed as down meanwhile.
// To find that out it calls the workers that the view names, or with no view, the coordinators.
func (n *Node) AwaitCluster(ctx context.Context, viewWait time.Duration) error {
	var told []string
	for began := time.Now(); ; {
		if informed := n.isReady(); informed || time.Since(began) > viewWait {
			others, peers := n.View().editions(n.config.Name)
			if !informed {
				others = n.config.Coordinators
			}
			if len(others) >= peers { // or else no answer of theirs could matter
				others = n.meetAll(others)
			}
			if len(others) < max(peers, 1) {
				if !informed {
					n.config.Logger.Warn("the coordinators don't answer, so this worker may know of no other yet")
				}
				n.SetState(Up)
				return nil
			}
			if !slices.Equal(others, told) {
				n.SetState(Down)
				n.config.Logger.Error("waiting, since these nodes run a release that can't work with this one: "+
					"for this upgrade, stop every node, upgrade them all, and start them", "nodes", others)
				told = others
			}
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
