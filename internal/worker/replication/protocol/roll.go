package protocol

import (
	"math"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// A roll is what a standby keeps for one start of a writer, so that one answer can confirm all of that writer's replicas (R1).
// It lasts for as long as one of them is open. A restart, or a later roll, has another id, and so speaks for none of them.
type roll struct {
	id     uint64
	open   int
	known  uint64            // how many have closed that the writer has said that it knows of
	closed []lease.ReplicaID // the later ones, by the writer's replica
}

// enrol puts a standby's new replica on its writer's roll.
func (n *Node) enrol(r *replica) {
	writer := r.partners[0]
	if n.rolls[writer] == nil {
		n.rolls[writer] = &roll{id: n.cfg.Rand.Uint64() | 1}
	}
	r.roll = n.rolls[writer]
	r.roll.open++
}

// strikeOff hears of every replica that stops being open, for whatever reason.
func (n *Node) strikeOff(r *replica) {
	roll := r.roll
	if roll == nil {
		return
	}
	r.roll, roll.closed = nil, append(roll.closed, r.writerID)
	if roll.open--; roll.open == 0 {
		delete(n.rolls, r.partners[0])
	}
}

// onConfirm is silent between terms, and the writer asks again.
func (n *Node) onConfirm(from string, m *Message) {
	if !n.inTerm() {
		return
	}
	n.grantReads(m)
	reply := Message{Kind: Confirmed, Unhurried: m.Unhurried, Round: m.Round, Asker: m.Asker}
	if roll := n.rolls[partner{from, m.Asker}]; roll != nil {
		if m.Roll == roll.id {
			roll.forget(m.Known)
		}
		reply.Roll, reply.Known, reply.Closed = roll.id, roll.known, roll.closed
		if fault.Off(fault.R1Repeat) {
			roll.forget(math.MaxUint64)
		}
	}
	n.send(from, reply)
}

func (r *roll) forget(known uint64) {
	if known > r.known {
		count := min(known-r.known, uint64(len(r.closed)))
		r.known, r.closed = r.known+count, r.closed[count:]
	}
}
