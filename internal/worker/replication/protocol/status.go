package protocol

import (
	"slices"
	"time"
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
	Peers       int   // workers that it exchanges heartbeats with
	LogBytes    int64 // from the oldest entry still needed to the log's end
	LogLimit    int64

	Waiting []string // tenants that wait because of a [Loss]

	// Start differs at each start of the worker, and is never 0. Needs has the Start of each worker that
	// shares a lease with this one, or 0 if there are several. Unless those are the ones now running,
	// a repair is due that this worker may not know of yet.
	Start uint64
	Needs map[string]uint64
}

// Status counts what the node holds. Its cost grows with the number of replicas.
func (n *Node) Status() Status {
	s := Status{
		Peers: n.env.Health.Partners(), LogBytes: int64(n.log.end - n.log.oldest), LogLimit: n.cfg.LogLimit,
		Start: n.run, Needs: map[string]uint64{},
	}
	for _, t := range n.waiting {
		if t.loss != nil {
			s.Waiting = append(s.Waiting, t.name)
		}
	}
	for _, r := range n.replicas {
		for _, p := range r.partners {
			if start, known := s.Needs[p.node]; !known {
				s.Needs[p.node] = p.start
			} else if start != p.start {
				s.Needs[p.node] = 0
			}
		}
		switch t := r.tenure; {
		case t != nil:
			s.Writing++
			if t.served && len(t.standbys) == 0 {
				s.Unprotected++
			}
		case r == r.tenant.newest():
			s.StandingBy++
		default:
			continue
		}
		if slices.ContainsFunc(r.tenant.replicas, n.ailing) {
			s.Repairing++
		}
	}
	return s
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
	if !t.serving() {
		return t.served && !t.swapping
	}
	// A move's fence may reach a standby before the writer.
	unfit := func(s *stream) bool { return !t.fit(s) && (!s.lost || t.node.now-s.lostAt > handoverTime) }
	return slices.ContainsFunc(t.standbys, unfit) || !t.hasty && t.short()
}
