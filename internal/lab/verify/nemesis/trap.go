package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/history"
)

const loanStep = "loan-step"

// A Blow is what hits a worker that has stopped at a step of a loan.
type Blow string

// The blows.
const (
	Kill   Blow = "kill"
	Pause  Blow = "pause"   // with its clock, half of the time
	CutOff Blow = "cut-off" // and it runs on
)

// Blows lists them.
var Blows = []Blow{Kill, Pause, CutOff}

// trapFor is how long each worker in turn is given to come to the step.
const trapFor = 500 * time.Millisecond

// StrikeAt waits for some worker to come to a step of a loan, and hits it there or just after its next message has left.
// It says whether one did come there, and whether the cluster recovered.
func (n *Nemesis) StrikeAt(ctx context.Context, step fault.Step, blow Blow, random *rand.Rand) (struck, recovered bool) {
	// Some blows end before the loan is recalled, some before it is lost, and some after the worker has been replaced.
	length := []time.Duration{50, 200, 500, 1500}[random.IntN(4)] * time.Millisecond
	after, frozen := time.Duration(random.IntN(2)*random.IntN(500))*time.Microsecond, blow == Pause && random.IntN(2) == 0
	workers := n.members("worker")
	for _, i := range random.Perm(len(workers)) {
		victim, thaw := workers[i], workers[i].Resume
		if frozen {
			thaw = n.FreezeWhenPaused(victim)
		}
		armed := n.history.Now()
		if !n.trap(victim, fault.Trap{Step: step, After: after, Until: time.Now().Add(trapFor)}) {
			thaw()
			continue
		}
		f := history.Fault{Kind: loanStep, Victims: []string{victim.Name}, Silences: true, Detail: fmt.Sprintf("%s, %v after %s, for %v", blow, after, step, length)}
		return true, n.Record(ctx, f, func(f *history.Fault) {
			f.Start = armed
			defer thaw()
			switch blow {
			case Kill:
				victim.Kill()
			case CutOff:
				defer n.Isolate(victim.Name)()
				victim.Resume()
			case Pause:
			}
			ctxtime.Sleep(ctx, length)
		})
	}
	return false, true
}

// trap says whether the worker has stopped in it.
func (n *Nemesis) trap(worker *devcluster.Node, trap fault.Trap) bool {
	n.Plan(worker.Name, func(p *fault.Plan) { p.Trap = trap })
	defer n.Plan(worker.Name, func(p *fault.Plan) { p.Trap = fault.Trap{} })
	for ; time.Since(trap.Until) < planNoticed; time.Sleep(time.Millisecond) {
		if worker.Paused() {
			return true
		}
	}
	return false
}

func (d *drawer) loanStep(ctx context.Context) bool {
	step, blow := fault.Steps[d.random.IntN(len(fault.Steps))], Blows[d.random.IntN(len(Blows))]
	_, recovered := d.n.StrikeAt(ctx, step, blow, rand.New(rand.NewPCG(d.random.Uint64(), 0)))
	return recovered
}
