package worker

import (
	"context"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/cluster"
)

const (
	// handoverWait bounds the handover at a SIGTERM. What is left then fails over, as after a crash.
	handoverWait = 25 * time.Second
	drainPoll    = 20 * time.Millisecond
	drainedPoll  = 250 * time.Millisecond
)

func (w *worker) reconsiderDrain() {
	parallel.Signal(w.drainNews)
}

// live drains while the operator wishes it or the disk is full, until ctx ends. Then it drains for good.
func (w *worker) live(ctx context.Context) error {
	w.records.OnChange(func(*cluster.Record) { w.reconsiderDrain() })
	var undrain func() // nil unless draining
	for {
		select {
		case <-w.drainNews:
			switch wished := slices.Contains(w.records.Current().Draining, w.Node.Name) || w.disk.leaving.Load(); {
			case wished && undrain == nil:
				undrain = w.startDrain()
			case !wished && undrain != nil:
				undrain()
				undrain = nil
			}
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		case <-ctx.Done():
			w.router.SetStopping()
			if w.binding.Wrong() != nil { // no handover could finish, and the log keeps all
				return nil
			}
			handover, cancel := context.WithTimeout(w.ctx, handoverWait)
			defer cancel()
			w.tasks.Go(func() {
				for ctxtime.Sleep(handover, drainPoll) {
					if w.nowhereToGo() {
						w.Node.Logger.Info("keeping the tenants in the log, since the other workers and the stores have stopped too")
						cancel()
					}
				}
			})
			w.drain(handover)
			w.finishForwarded(handover)
			return nil
		}
	}
}

// finishForwarded gives the requests that came through other workers as long as the worker's own will get.
func (w *worker) finishForwarded(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestsWait)
	defer cancel()
	w.node.Peers().Finish(ctx, peer.Forward, peer.ForwardBulk)
}

// nowhereToGo says whether neither a worker nor storage could take this worker's tenants. That happens when all hosts stop at once,
// and the quicker ones end their stores. If over a third of those have gone, some group has lost two.
func (w *worker) nowhereToGo() bool {
	stores, gone := 0, 0
	for _, m := range w.node.View().Members {
		reachable := w.node.Peers().Reachable(m.Name)
		if m.Role == cluster.Worker && m.Name != w.Node.Name && m.Up() && !m.Draining() && reachable {
			return false
		}
		if m.Role == cluster.Store {
			if stores++; !reachable {
				gone++
			}
		}
	}
	return 3*gone > stores
}

// startDrain drains in the background, and returns a function that puts the worker back to work.
func (w *worker) startDrain() (undo func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	done := make(chan struct{})
	w.tasks.Go(func() {
		defer close(done)
		w.keepDrained(ctx)
	})
	return func() {
		cancel()
		<-done
		w.node.SetState(cluster.Up)
		w.Node.Logger.Info("taking tenants again")
	}
}

// keepDrained drains until ctx ends, since a drained worker still takes tenants over as a last resort.
// It keeps those until another worker can have them: asleep, nobody would wake them.
func (w *worker) keepDrained(ctx context.Context) {
	w.drain(ctx)
	for holding := false; ctxtime.Sleep(ctx, drainedPoll); {
		holds := w.replicator.Status().Holds()
		if holds && !holding {
			w.node.SetState(cluster.Draining)
		}
		if holding = holding || holds; holding && (!holds || w.hasHeir(ctx)) {
			w.drain(ctx)
			holding = false
		}
	}
}

// hasHeir says whether another worker that takes tenants is serving.
func (w *worker) hasHeir(ctx context.Context) bool {
	loads, _ := w.node.Loads(ctx)
	return slices.ContainsFunc(w.node.View().Workers(), func(m cluster.Member) bool {
		load, answered := loads[m.Name]
		return m.Name != w.Node.Name && answered && m.Up() && !m.Draining() && !load.Starting && !load.Isolated && load.Disk == ""
	})
}

// drain returns once the worker neither writes nor stands by for any tenant, or when ctx ends.
func (w *worker) drain(ctx context.Context) {
	start := time.Now()
	w.Node.Logger.Info("handing tenants over")
	w.node.SetState(cluster.Draining)
	var err error
	for {
		select { // first, so that the worker's own parts have heard that it is draining
		case <-time.After(drainPoll):
		case <-ctx.Done():
			left := w.replicator.Status()
			w.Node.Logger.Warn("the handover didn't finish", "writing", left.Writing, "standing_by", left.StandingBy, "error", err)
			return
		}
		switch left := w.replicator.Status(); {
		case left.Writing > 0:
			err = w.host.Drain(ctx)
		case left.StandingBy == 0: // their writers replace a draining standby
			w.node.SetState(cluster.Drained)
			w.Node.Logger.Info("drained", "took", time.Since(start))
			return
		}
	}
}
