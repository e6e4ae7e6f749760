package sim

import (
	"time"

	"paddock/internal/base/olddisk"
	"paddock/internal/worker/replication/protocol"
)

// This file has the ways in which a process ends and starts again, and what its machine remembers meanwhile.

// A machine keeps a witness for each directory, until it reboots.
type machine map[uint64]olddisk.Position

// witness writes one, if the weather has any.
func (p *process) witness(directory uint64, at olddisk.Position) {
	if p.machine == nil {
		p.machine = machine{}
	}
	if p.world.Witnesses {
		p.machine[directory] = at
	}
}

func (w *world) cutPower(p *process, d time.Duration) {
	w.restartAfter(p, d)
	clear(p.machine)
}

// reboot is a planned one: the process stops cleanly first.
func (w *world) reboot(p *process, d time.Duration) {
	if p.up && !p.paused {
		w.logf("FAULT reboot %s", p.name)
		p.stop()
		w.cutPower(p, d)
	}
}

// rehost takes a crashed process's disk to its other machine, which may have an earlier witness.
func (w *world) rehost(p *process, d time.Duration) {
	if p.up {
		w.logf("FAULT the disk of %s goes to another machine", p.name)
		w.restartAfter(p, d)
		p.machine, p.otherMachine = p.otherMachine, p.machine
	}
}

// restartPair ends two processes of one role, each in any way.
func (w *world) restartPair(d time.Duration) {
	all := w.processes()
	role := oneOf(w.rand, all[:w.Workers], all[w.Workers:])
	for _, d := range []time.Duration{d, w.upTo(d / 4)} {
		p := oneOf(w.rand, role...)
		w.logf("FAULT end %s", p.name)
		oneOf(w.rand, w.restartAfter, w.restartAfter, w.reboot, w.rehost, w.cutPower, w.loseDiskOf)(p, d)
	}
}

// mayCrash now and then ends a process between two steps that nothing else comes between.
func (p *process) mayCrash(chance float64) bool {
	w := p.world
	if !w.Witnesses || w.SingleFault || w.calm || !w.chance(chance) {
		return false
	}
	w.logf("FAULT %s crashes between two steps", p.name)
	w.restartAfter(p, w.upTo(time.Second))
	return true
}

// checkWhole holds what a worker says of a replica to what that has acknowledged. It is so however many disks go bad.
func (k *worker) checkWhole(m protocol.Message) {
	switch w := k.world; {
	case m.Kind == protocol.Ack:
		k.acked[m.From] = max(k.acked[m.From], m.Base.TXID)
	case m.Whole:
		if w.result.Proofs++; m.End.TXID < k.acked[m.From] {
			w.fail("%w: %s calls a replica whole that ends at %d, and had acknowledged %d", ErrWrong, k.name, m.End.TXID, k.acked[m.From])
		}
	}
}
