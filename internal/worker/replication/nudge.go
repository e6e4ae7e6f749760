package replication

import (
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/loop"
	"paddock/internal/worker/replication/protocol"
)

// shortestNudge keeps the timer from costing more than it saves where round trips are very short.
const shortestNudge = 3 * time.Millisecond

// A nudger has a spare roused once an answer has waited two to four times as long as a commit should.
// Its timer runs only while some answer may depend on one standby. The replicator's mutex guards it.
type nudger struct {
	timer  *loop.Timer
	armed  bool
	shared bool // by more than one answer, since it was armed
}

func (r *Replicator) armNudge() {
	if r.nudger.shared = r.nudger.armed; r.nudger.armed || !r.node.Relying() {
		return
	}
	wait := r.cfg.Peers.Health().Vitals().Wait
	period := max(2*(wait[health.Links]+wait[health.Disk]), shortestNudge)
	if wait[health.Links] == 0 || period >= protocol.TickInterval {
		return // ticks will do
	}
	r.nudger.armed = true
	r.nudger.timer.Reset(period)
}

// disarmNudge saves a quiet worker a wake-up after each commit. A busy one would only have to set the timer again.
func (r *Replicator) disarmNudge() {
	if r.nudger.armed && !r.nudger.shared && !r.node.Relying() {
		r.nudger.timer.Stop()
		r.nudger.armed = false
	}
}

func (r *Replicator) nudge() {
	r.nudger.armed = false
	r.node.Nudge()
	r.armNudge()
}
