package main

import "math/bits"

// A takeover counts replicas that are proved whole (P3), as a part of worker.go's model.
//
// It takes from worker_proof.go that a replica is called whole only if it has all that it acknowledged.
// Here every such replica is proved, on an old disk too, and whether or not its worker has read its note.
// So is one that it has dropped, which then counts as empty. To prove fewer would only make a takeover wait.

// But for proofs, the zero value of each switch is the rule in docs/internals/protocol.md.
type wholeness struct {
	proofs bool

	writerAlone bool // P3, naive: a whole writer is enough, as an intact one is in T2(a)
	oneWhole    bool // P3 off: any one whole standby is enough
	noteIsProof bool // P2, naive: a log that reaches its note in storage is whole
}

func (m *workerModel) isWhole(l *leaseState, w uint8) bool {
	r := l.replica[w]
	return m.proofs && (r.state == restarted || r.state == absent) && r.owes == 0 && (!has(l.variant.short, w) || m.noteIsProof)
}

// markShort notes the replicas that worker w has less of on its old disk, in aged, than on its own.
func (m *workerModel) markShort(own, aged *workerState, w uint8) {
	for n := range aged.lease {
		if l := &aged.lease[n]; m.proofs && l.replica[w] != own.lease[n].replica[w] {
			l.variant.short |= 1 << w
		}
	}
}

// enoughWhole is P3, for the takeover l from the members of old.
func (m *workerModel) enoughWhole(l, old *leaseState, members uint8) bool {
	whole := l.variant.answers.whole
	return m.proofs && bits.OnesCount8(members&^(l.intact|whole)) <= 1 ||
		m.writerAlone && has(whole, old.writer) ||
		m.oneWhole && whole&old.standbys() != 0
}
