package admin

import (
	"fmt"

	"paddock/internal/cluster"
)

// judgeSpeed names the nodes that are far slower than their peers, and why.
func (s survey) judgeSpeed(f *findings) {
	var out, atWork, stores []string
	for _, m := range s.view.Members {
		switch why := fmt.Sprintf("%s (%s)", m.Name, m.Slow); {
		case m.Slow == "" || !m.Up():
		case m.Role == cluster.Store:
			stores = append(stores, why)
		case m.State == cluster.Slow:
			out = append(out, why)
		case m.State == cluster.Up:
			atWork = append(atWork, why)
		}
	}
	if len(out) > 0 {
		f.note("Look at their machines. Others have their tenants, and give them back a minute or two after they recover.", "Workers that are slow: %s.", names(out))
	}
	if len(atWork) > 0 {
		f.note("Look at their machines, or add workers.", "Workers that are slow, but keep their tenants since too few others are at work: %s.", names(atWork))
	}
	if len(stores) > 0 {
		f.note("Look at their machines. Workers try the other stores first.", "Stores that are slow: %s.", names(stores))
	}
}
