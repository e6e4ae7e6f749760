package cluster

import (
	"reflect"
	"slices"
	"strings"

	"paddock/internal/base/health"
	"paddock/internal/base/placement"
)

// A Role is the job of a node.
type Role string

// The roles.
const (
	Worker      Role = "worker"
	Store       Role = "store"
	Coordinator Role = "coordinator"
)

// A State says how far a node takes part.
type State string

// The states.
const (
	Up         State = "up"
	CatchingUp State = "catching-up"
	Slow       State = "slow" // a worker that is given no tenants, and still stands by. Only views have it
	Draining   State = "draining"
	Drained    State = "drained"
	Down       State = "down"
)

// A Member is one node, as the others know it.
type Member struct {
	Name   string `json:"name"`
	Role   Role   `json:"role"`
	Domain string `json:"domain"`
	Addr   string `json:"addr"`
	URL    string `json:"url,omitempty"`
	State  State  `json:"state"`

	// Started is when the process did, in Unix microseconds, or later if it knew of a later start under its name.
	Started int64 `json:"started,omitempty"`

	Edition int `json:"edition,omitempty"` // of a worker's program

	Nonce nonce `json:"pledge,omitzero"` // of a coordinator

	// Complaints are a worker's about its partners. A view has the verdicts instead.
	Complaints []health.Complaint `json:"complaints,omitempty"`

	Slow     string `json:"slow,omitempty"`      // why the node is slow
	SlowTurn uint64 `json:"slow_turn,omitempty"` // if it says so itself: higher than that of any which did earlier, or 0 if it crawls
	Flapping bool   `json:"flapping,omitempty"`  // it is slow in that it keeps falling silent
	Crawls   bool   `json:"-"`                   // it is so slow that others pull its tenants. Only views say that
}

func (m Member) equal(other Member) bool { return reflect.DeepEqual(m, other) }

// DomainOf returns a member's failure domain.
func DomainOf(m Member) string { return m.Domain }

// Up says whether the node is believed to run.
func (m Member) Up() bool { return m.State != Down }

// Draining says whether the node is to be given no work.
func (m Member) Draining() bool { return m.State == Draining || m.State == Drained }

// A View is the cluster's membership at one moment. It never changes, and it is only a hint: nothing
// that keeps data safe depends on it.
type View struct {
	Members []Member // in order of name, with those that are down, without those removed
	Live    bool     // false if the coordinator can't be reached, and this is the last known
}

// Member returns the node of that name.
func (v *View) Member(name string) (Member, bool) {
	i, ok := slices.BinarySearchFunc(v.Members, name, func(m Member, name string) int { return strings.Compare(m.Name, name) })
	if !ok {
		return Member{}, false
	}
	return v.Members[i], true
}

// Workers returns the members that are workers, up or down.
func (v *View) Workers() []Member { return v.WithRole(Worker) }

// Fleet describes the workers for package placement. Without the coordinator, two workers might each think that the other crawls, so none does.
func (v *View) Fleet() (fleet []placement.Worker) {
	for _, m := range v.Workers() {
		if m.OtherEdition() {
			m.State = Down // the two don't talk
		}
		out := m.State == Slow
		fleet = append(fleet, placement.Worker{Name: m.Name, Domain: m.Domain, Up: m.Up(), Draining: m.Draining(), Slow: out, Crawls: out && m.Crawls && v.Live})
	}
	return fleet
}

// WithRole returns the members that have the role, up or down.
func (v *View) WithRole(role Role) []Member {
	return slices.DeleteFunc(slices.Clone(v.Members), func(m Member) bool { return m.Role != role })
}

// Edition tells the releases that have levels from those before, with which they can't work. It was 1 in 0.3.0, and rises no more.
const Edition = 2

// OtherEdition says whether m is a running worker that this one can't work with.
func (m Member) OtherEdition() bool { return m.Role == Worker && m.Up() && m.Edition != Edition }
