package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/placement"
	"paddock/internal/base/timing"
)

// A tenant survives any one more failure while the members of each head that a claim can return are
// all intact (T2). That holds all through an ordinary open, sleep or move, since a fenced replica is
// still intact. Those members keep their replicas until a later head is settled (F2), so each worker
// need only speak for the replicas that it holds.

// handoverTime is how long a replica may be fenced or orphaned before the tenant counts as lacking a writer.
const handoverTime = 2 * time.Second

// A partner is another member of a replica's lease, and the start of it that holds its replica.
type partner struct {
	node  string
	start uint64
}

// Status is a summary of what a node holds.
type Status struct {
	Writing     int   // tenants that it writes
	StandingBy  int   // tenants that it holds a replica of, but doesn't write
	Repairing   int   // tenants whose standbys or writer must still be replaced
	Unprotected int   // tenants that it writes with no standby, so that each commit goes to storage
	OnTwo       int   // tenants that it writes without a full head, though it is set to have one
	LongOnTwo   int   // those of them that have been so for longer than a repair takes
	Peers       int   // workers that it exchanges heartbeats with
	LogBytes    int64 // from the oldest entry still needed to the log's end
	LogLimit    int64

	Waiting []string // tenants that wait because of a [Loss]
	// Repairs has the tenants that Repairing counts, each with what holds it up.
	Repairs map[string]Stall

	// Start differs at each start of the worker, and is never 0. Needs has the Start of each worker that
	// shares a lease with this one, or 0 if there are several. Unless those are the ones now running,
	// a repair is due that this worker may not know of yet.
	Start uint64
	Needs map[string]uint64

	// Unheard has the workers that stand by beside this one, and that it takes for down. A takeover needs both (T2).
	Unheard map[string]bool

	// Beside counts the tenants that it writes with a standby in its own zone, by the smallest domain that holds both.
	Beside map[string]int
}

// Holds says whether the node writes or stands by for any tenant.
func (s Status) Holds() bool { return s.Writing+s.StandingBy > 0 }

// Status counts what the node holds. Its cost grows with the number of replicas.
func (n *Node) Status() Status {
	c := n.StatusCount()
	c.Count(len(c.left))
	return c.Status
}

// A StatusCount makes a [Status] in steps, between which the node goes on. It covers the tenants held at its start.
type StatusCount struct {
	Status
	node    *Node
	left    []*replica
	counted map[*tenant]bool
}

// StatusCount starts one.
func (n *Node) StatusCount() *StatusCount {
	c := &StatusCount{node: n, left: slices.Clone(n.replicas), counted: map[*tenant]bool{}, Status: Status{
		Peers: n.env.Health.Partners(), LogBytes: int64(n.log.end - n.log.oldest), LogLimit: n.cfg.LogLimit,
		Start: n.run, Needs: map[string]uint64{}, Unheard: map[string]bool{}, Beside: map[string]int{}, Repairs: map[string]Stall{},
	}}
	for _, t := range n.waiting {
		if t.loss != nil {
			c.Waiting = append(c.Waiting, t.name)
		}
	}
	return c
}

// Count takes in up to so many more tenants, each as it is now, and says whether any are left.
func (c *StatusCount) Count(most int) (more bool) {
	step := min(most, len(c.left))
	for _, r := range c.left[:step] {
		if t := r.tenant; !c.counted[t] {
			c.counted[t] = true
			for _, held := range t.replicas {
				c.add(held)
			}
		}
	}
	c.left = c.left[step:]
	return len(c.left) > 0
}

func (c *StatusCount) add(r *replica) {
	for _, p := range r.partners {
		if start, known := c.Needs[p.node]; !known {
			c.Needs[p.node] = p.start
		} else if start != p.start {
			c.Needs[p.node] = 0
		}
	}
	switch t := r.tenure; {
	case t != nil:
		c.Writing++
		if t.served && len(t.standbys) == 0 {
			c.Unprotected++
		}
		if c.node.filling.on && !t.head.Full && !t.closing {
			if c.OnTwo++; c.node.now-t.bareAt > timing.Install {
				c.LongOnTwo++
			}
		}
		shared := ""
		for _, s := range t.standbys {
			shared = max(shared, placement.Common(c.node.cfg.Domain, c.node.fleet.workers[s.node].Domain))
		}
		if shared != "" {
			c.Beside[shared]++
		}
	case r == r.tenant.newest():
		c.StandingBy++
		for _, m := range r.standbys() {
			if c.node.down(m.Node) {
				c.Unheard[m.Node] = true
			}
		}
	default:
		return
	}
	if slices.ContainsFunc(r.tenant.replicas, c.node.ailing) {
		c.Repairing++
		c.Repairs[r.tenant.name] = c.node.stalled(r.tenant)
	}
}

// A Stall is why a tenant's last takeover was given up, or not begun (T2). The zero value is no reason.
type Stall struct {
	Awaited []string `json:"awaited,omitempty"` // the members that are silent
	Lossy   bool     `json:"lossy,omitempty"`   // without them, the lease would have lost two members

	lease lease.Number
}

// stall notes the members of a head that haven't answered.
func (k *takeover) stall(head lease.Head, unheard func(rank int) bool) {
	if slices.ContainsFunc(k.answers, func(a answer) bool { return a.unchecked }) { // it is too early to tell
		return
	}
	s, lost := Stall{lease: head.Lease}, len(k.lost())
	for i, m := range head.Members {
		switch {
		case !unheard(i):
		case k.node.fleet.removed[m.Node]:
			lost++
		default:
			s.Awaited = append(s.Awaited, m.Node)
		}
	}
	s.Lossy = lost+len(s.Awaited) > 1
	k.tenant.stall = s
}

// stalled returns the tenant's stall, unless a member has returned or been removed since. Then only the next takeover can tell.
func (n *Node) stalled(t *tenant) Stall {
	if slices.ContainsFunc(t.stall.Awaited, func(w string) bool { return !n.awaits(w) }) {
		return Stall{}
	}
	return t.stall
}

func (n *Node) awaits(worker string) bool { return !n.fleet.removed[worker] && n.silent(worker) }

// Inheritance returns about how many tenants this worker would take over, at most, if one other failed.
func (n *Node) Inheritance() int {
	const looks = 512
	stride, most, byWriter := len(n.replicas)/looks+1, 0, map[string]int{}
	for i := 0; i < len(n.replicas); i += stride {
		if r := n.replicas[i]; len(r.members) > 1 && r.members[1].Node == n.cfg.Name {
			byWriter[r.writer] += stride
			most = max(most, byWriter[r.writer])
		}
	}
	return most
}

// ailing says whether the replica's lease is in need of a repair or a failover.
func (n *Node) ailing(r *replica) bool {
	leaderless := r.state == fenced && n.now-r.closedAt > handoverTime || r.orphaned && n.now-r.orphanedAt > handoverTime
	return r.state == restarted || leaderless && !r.overtaken && r == r.tenant.newest() ||
		slices.ContainsFunc(r.partners, func(p partner) bool { return n.down(p.node) }) ||
		r.tenure != nil && r.tenure.ailing()
}

// ailing says whether the tenure is replacing a standby, or must, for any reason but an ordinary one.
func (t *Tenure) ailing() bool {
	if !t.settled() {
		return t.served && !t.swapping
	}
	// Copies take turns after no failure too, and a move's fence may reach a standby before the writer.
	unfit := func(s *stream) bool {
		return s.held && (!s.queued || !t.ordinary) || !t.fit(s) && (!s.lost || t.node.now-s.lostAt > handoverTime)
	}
	return slices.ContainsFunc(t.standbys, unfit) || !t.skippedLate && t.short()
}
