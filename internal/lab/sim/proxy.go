package sim

import (
	"slices"

	"paddock/internal/base/lease"
)

// A confirmation is a proxy's question to a standby, beside one attempt at a read (R3).
type confirmation struct {
	replica lease.ReplicaID
	vouched bool
	held    []func() // the answers that wait for it
}

// askBeside has some clients act as proxies. Their hint is from any head that a writer has held lately, settled or not.
func (w *world) askBeside(op *operation) *confirmation {
	c, hints := new(confirmation), op.history.standbys
	if op.posting != 0 || op.client%2 == 0 || len(hints) == 0 {
		return c
	}
	standby := oneOf(w.rand, hints...)
	c.replica = standby.Replica
	w.send("", standby.Node, nil, func() {
		if w.worker(standby.Node).node.Vouches(c.replica) {
			w.send(standby.Node, "", nil, c.vouch)
		}
	})
	return c
}

func (c *confirmation) vouch() {
	held := c.held
	c.vouched, c.held = true, nil
	for _, show := range held {
		show()
	}
}

// pass shows an answer once its condition is met.
func (c *confirmation) pass(condition lease.Condition, show func()) {
	if condition.Open && !c.vouched {
		c.held = append(c.held, show)
	} else {
		show()
	}
}

// hint keeps the standbys of the last two heads.
func (h *history) hint(head lease.Head) {
	for i, m := range head.Members {
		if i > 0 && !slices.Contains(h.standbys, m) {
			h.standbys = append(h.standbys[max(len(h.standbys)-3, 0):], m)
		}
	}
}
