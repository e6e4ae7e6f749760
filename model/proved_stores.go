package main

// Stores that serve at once after a proof (P5, P8), as more steps of the store group in store.go.
//
// It takes from store_proof.go that a proved store has all that it acknowledged. Here every such store
// may be proved, also one that had begun to catch up, or is back on its own directory.

// But for proofs, the zero value of each switch is the rule in docs/internals/protocol.md.
type provedStores struct {
	proofs bool

	sealInMemory bool // P8, naive: a store serves a mover as soon as it has applied the seal, as it may under S2
}

func (x storeStep) restartProved(i uint8) {
	if n := x.s.node[i]; x.proofs && !n.bad && !n.dir.isNew {
		x.boot(i, n.disk, false)
		x.t.node[i].need = 0
		x.do("store %d restarts, and proves that its disk is current", i, 0, 0)
	}
}

// shownToMover returns the state whose seal counts in M2.
func (m *storeModel) shownToMover(n storeNode) register {
	if m.proofs && !m.sealInMemory {
		return n.disk
	}
	return n.mem
}
