package cluster

import (
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"paddock/internal/base/health"
)

const (
	// A node whose session expired is down only after expiryGrace. That is longer than the gap between
	// renewals, so sessions that expire for one cause are all seen before any of them counts.
	expiryGrace = 2 * time.Second
	// A coordinator that a node has to register with anew may be just as new to all the others.
	freshGrace = 10 * time.Second
)

// A nodeTable is what the nodes have announced. It tells the health table of their sessions, and marks as down
// those that the table gives up on. It does no I/O and reads no clock.
type nodeTable struct {
	members map[string]Member
	health  *health.Table
}

func newNodeTable(lastKnown []Member, table *health.Table) *nodeTable {
	r := &nodeTable{members: map[string]Member{}, health: table}
	for _, m := range lastKnown {
		r.members[m.Name] = m
	}
	return r
}

// announced hears a node's own word about itself.
func (r *nodeTable) announced(m Member) {
	r.members[m.Name] = m
	r.health.Announced(m.Name)
}

// heardOf takes another node's word for the members that it knows nothing of. Once there is a coordinator, that has to bear it out.
func (r *nodeTable) heardOf(members []Member, now time.Duration) {
	for _, m := range members {
		if _, known := r.members[m.Name]; !known {
			r.members[m.Name] = m
			r.miss(m.Name, now, freshGrace)
		}
	}
}

// workers returns those that are known, and a digest of their names.
func (r *nodeTable) workers() (workers []Member, digest uint64) {
	for _, m := range r.members {
		if m.Role == Worker {
			workers, digest = append(workers, m), digest+xxhash.Sum64String(m.Name)
		}
	}
	return workers, digest
}

// expired hears that a node's session has ended.
func (r *nodeTable) expired(name string, now time.Duration) { r.miss(name, now, expiryGrace) }

func (r *nodeTable) miss(name string, now, grace time.Duration) {
	if m, known := r.members[name]; known && m.Up() {
		r.health.SessionMissing(name, grace, now)
	}
}

// reset hears of all the nodes that have a session, and of all that ever had one.
func (r *nodeTable) reset(present, past []Member, now time.Duration) {
	for name := range r.members {
		r.miss(name, now, freshGrace)
	}
	for _, m := range past {
		if _, known := r.members[m.Name]; !known {
			m.State = Down
			r.members[m.Name] = m
		}
	}
	for _, m := range present {
		r.announced(m)
	}
}

// settle marks as down the nodes whose grace has run out, and says whether there were any.
func (r *nodeTable) settle(now time.Duration) (changed bool) {
	up := 0
	for _, m := range r.members {
		if m.Up() {
			up++
		}
	}
	for _, name := range r.health.Lapsed(up, now) {
		m := r.members[name]
		m.State = Down
		r.members[name], changed = m, true
	}
	return changed
}

// list returns the members in order, with the operator's wishes applied. A node is the authority on
// itself, so self replaces whatever was heard.
func (r *nodeTable) list(self Member, wishes *Record) []Member {
	r.announced(self)
	list := make([]Member, 0, len(r.members))
	for _, m := range r.members {
		if m.Name != self.Name && slices.Contains(wishes.Removed, m.Name) {
			continue
		}
		if m.State == Up && slices.Contains(wishes.Draining, m.Name) {
			m.State = Draining
		}
		list = append(list, m)
	}
	slices.SortFunc(list, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return list
}
