package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/peer"
)

// Edition rises with each release whose workers can't work with the last one's. Those of 0.2.0 name none.
const Edition = 1

const upgradePoll = 20 * time.Millisecond

// OtherEdition says whether m is a running worker that this one can't work with.
func (m Member) OtherEdition() bool { return m.Role == Worker && m.Up() && m.Edition != Edition }

// editions returns the running workers of other editions, and how many of its own run beside self.
func (v *View) editions(self string) (others []string, peers int) {
	for _, m := range v.Workers() {
		if m.OtherEdition() {
			others = append(others, m.Name)
		} else if m.Up() && m.Name != self {
			peers++
		}
	}
	return others, peers
}

// Outvoted says whether most running workers are known to be of another edition. A worker that could ask nobody
// as it started may find that out later.
func (v *View) Outvoted(self string) bool {
	others, peers := v.editions(self)
	return v.Live && len(others) > peers+1
}

// refusedForEdition says whether a call failed since the peer has the same storage and another edition: see [peerCluster].
func refusedForEdition(err error) bool {
	other, refused := errors.AsType[peer.OtherClusterError](err)
	return refused && (other.Ours-other.Theirs)%(1<<32) == 0
}

// AwaitCluster waits for a view, or for viewWait if the coordinators don't answer and the cache has none that will do.
// It then waits for as long as the cluster runs on another edition, and has this worker listed as down meanwhile.
// Without the coordinators, it asks the workers that the cache names.
func (n *Node) AwaitCluster(ctx context.Context, viewWait time.Duration) error {
	var told []string
	var heard bool // the coordinators have listed them, so their silence alone doesn't end the wait
	for quiet := time.Now(); ; {
		view := n.View()
		others, peers := view.editions(n.config.Name)
		outnumbered := func() bool { return len(others) >= max(peers, 1) }
		if !outnumbered() && (view.Live || n.isReady()) {
			n.SetState(Up)
			return nil
		}
		overdue := !view.Live && !heard && time.Since(quiet) > viewWait
		if overdue {
			if others, quiet = n.meetAll(others), time.Now(); !outnumbered() {
				n.config.Logger.Warn("the coordinators don't answer, so this worker may know of no other yet")
				n.SetState(Up)
				return nil
			}
		}
		heard = heard || view.Live
		if (view.Live || overdue) && !slices.Equal(others, told) {
			n.SetState(Down)
			n.config.Logger.Error("waiting, since these workers run a release that can't work with this one: "+
				"for this upgrade, stop every worker, upgrade them all, and start them", "workers", others)
			told = others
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
