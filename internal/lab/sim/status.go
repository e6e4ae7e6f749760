package sim

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/replication/protocol"
)

// answering says whether the worker would answer a survey. One that doesn't is taken to have been
// gone so long that its silence alone is no cause for alarm.
func (k *worker) answering() bool {
	return k.up && !k.paused && !slices.Contains(k.world.removed, k.name)
}

// saysRedundant adds up the workers' reports as GET /v1/status does.
func (w *world) saysRedundant() bool {
	reports := map[string]protocol.Status{}
	for _, k := range w.workers {
		if k.answering() {
			reports[k.name] = k.node.Status()
		}
	}
	for _, s := range reports {
		for name, start := range s.Needs {
			if start == 0 || reports[name].Start != start {
				return false
			}
		}
		if s.Repairing+s.Unprotected > 0 {
			return false
		}
	}
	return true
}

// poll holds the status to what is so, until the faults end.
func (w *world) poll() {
	if w.calm {
		return
	}
	w.after(w.upTo(400*time.Millisecond), w.poll)
	if !w.saysRedundant() {
		if w.Healthy {
			for _, k := range w.workers {
				w.logf("%s reports %+v", k.name, k.node.Status())
			}
			w.fail("the status says not redundant, and nothing has failed")
		}
		return
	}
	for _, h := range w.tenants {
		for _, head := range w.heads(h.name) {
			if head.Compare(h.settled) >= 0 && w.fragile(head) {
				w.fail("the status says redundant, but a claim of %s may return %v with %v", h.name, head.Version, head.Members)
			}
		}
	}
}

// fragile says whether one more failure could block a takeover from the head. It passes over a head
// with no intact member, of which no worker need know. The status finds those by a scan of the heads.
func (w *world) fragile(head lease.Head) bool {
	intact := 0
	for _, m := range head.Members {
		if k := w.worker(m.Node); k.answering() && k.minted[m.Replica] {
			intact++
		}
	}
	return 0 < intact && intact < len(head.Members)
}
