package sim

import (
	"slices"

	"paddock/internal/base/lease"
)

// A confirmation is a proxy's question to a standby, beside one attempt (R3).
type confirmation struct {
	lease.Offer
	standby string
	vouched bool
	held    []func() // the answers that wait for it
}

// askBeside does nothing unless the operation comes through a proxy. Its hint is from any head that a writer has held lately, settled or not.
func (w *world) askBeside(op *operation) *confirmation {
	c, hints := new(confirmation), op.history.standbys
	if !op.proxied || len(hints) == 0 {
		return c
	}
	standby := oneOf(w.rand, hints...)
	c.standby, c.Offer = standby.Node, lease.Offer{Replica: standby.Replica, Near: w.chance(0.5)}
	w.send("", standby.Node, nil, func() {
		if w.worker(standby.Node).node.Vouches(c.Replica) {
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
func (c *confirmation) pass(w *world, condition lease.Condition, show func()) {
	switch {
	case condition.Stored.TXID != 0:
		w.send("", c.standby, nil, func() {
			w.worker(c.standby).node.FinishFor(condition, func(err error) {
				if err == nil {
					w.send(c.standby, "", nil, show)
				}
			})
		})
	case condition.Open && !c.vouched:
		c.held = append(c.held, show)
	default:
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
