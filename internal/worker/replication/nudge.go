package replication

import (
	"time"

	"paddock/internal/base/health"
	"paddock/internal/worker/replication/protocol"
)

// shortestNudge keeps the timer from costing more than it saves where round trips are very short.
const shortestNudge = 3 * time.Millisecond

// A nudger has a spare roused once an answer has waited two to four times as long as a commit should.
// Its timer runs only while some answer may depend on one standby. The replicator's mutex guards it.
type nudger struct {
	timer *time.Timer
	armed bool
}

func (r *Replicator) armNudge() {
	if r.nudger.armed || !r.node.Relying() {
		return
	}
	vitals := r.cfg.Peers.Health().Vitals()
	r.node.SetSerialSyncs(worthSerialSyncs(vitals))
	wait := vitals.Wait
	period := max(2*(wait[health.Links]+wait[health.Disk]), shortestNudge)
	if wait[health.Links] == 0 || period >= protocol.TickInterval {
		return // ticks will do
	}
	if r.nudger.timer == nil {
		nudge := r.nudge
		r.nudger.timer = time.AfterFunc(period, func() { r.post(nudge) })
	}
	r.nudger.armed = true
	r.nudger.timer.Reset(period)
}

// disarmNudge saves a quiet worker a wake-up after each commit.
func (r *Replicator) disarmNudge() {
	if !r.nudger.armed || r.node.Relying() {
		return
	}
	if stopped := r.nudger.timer.Stop(); !stopped {
		return // its nudge is on the way
	}
	r.nudger.armed = false
	// Go still wakes for a stopped timer, unless another is started first.
	time.AfterFunc(time.Hour, func() {}).Stop()
}

func (r *Replicator) nudge() {
	r.nudger.armed = false
	r.node.Nudge()
	r.armNudge()
}
