package protocol

import "time"

// One of the two members that a takeover hears under a full head (W3) may be a copy of a worker that still runs. Then only one
// real replica is closed. That stops commits, but the other standby could go on confirming reads. So the writer takes one
// standby's word only while it has lately had both, and the takeover waits until that has run out (W4).

const (
	// attestedFor is how long a standby's word lasts, from when it was asked for.
	attestedFor = 6 * reviewInterval
	// lapsedAfter allows for clocks that run at different rates.
	lapsedAfter = attestedFor + attestedFor/16
)

// clock returns the time at this very moment. The last tick's won't do, since the process may have been paused since.
func (n *Node) clock() time.Duration {
	if n.cfg.Clock == nil {
		return n.now
	}
	return n.cfg.Clock()
}

// An attestation is what a confirmer's answers say about time. One round at a time is timed.
type attestation struct {
	timed   uint64 // that round, or 0
	timedAt time.Duration
	roll    uint64 // whose replicas were open at openAt, but for those that were reported closed
	openAt  time.Duration
}

// hear follows an answer whose closed replicas have been noted.
func (a *attestation) hear(m *Message) {
	if a.timed != 0 && m.Round >= a.timed {
		*a = attestation{roll: m.Roll, openAt: a.timedAt}
	}
}

// lastOpen returns a time before which the standby's replica didn't close.
func (s *stream) lastOpen() time.Duration {
	if c := s.confirmer; c != nil && !s.lost && c.attestation.roll == s.roll {
		s.openAt = max(s.openAt, c.attestation.openAt)
	}
	return s.openAt
}

// attested says whether every standby has lately had its replica open.
func (t *Tenure) attested() bool {
	now, attested := t.node.clock(), true
	for _, s := range t.standbys {
		attested = now-s.lastOpen() < attestedFor && attested
	}
	return attested
}

// keepAttested has the standbys asked for their word at each review, while the head is full or should be.
func (t *Tenure) keepAttested() {
	for _, s := range t.standbys {
		if s.confirmer != nil && (t.bound || t.node.filling.on) {
			s.lastOpen()
			s.confirmer.routine = atOnce
		}
	}
}

// trustsOneStandby says whether the word of one can confirm the reads that have arrived. If not, storage must.
func (t *Tenure) trustsOneStandby() bool {
	return len(t.standbys) > 0 && (!t.bound || t.attested())
}

// closedFor returns how long a replica has been closed, at least.
func (n *Node) closedFor(r *replica) time.Duration {
	switch {
	case r == nil || r.state == restarted: // if it was dropped in this start, the takeover that asks has been overtaken
		return n.clock() - n.startedAt
	case r.state == fenced:
		return n.clock() - r.fencedAt
	}
	return 0
}

// chooseOnceLapsed goes on with two answers, once the old writer can rely on the word of neither. Until then the tenant
// rests, and then starts again. To wait here would keep a slot, and a rival would outbid the claim meanwhile.
func (k *takeover) chooseOnceLapsed() {
	if left := k.lapsesAt - k.node.clock(); left > 0 {
		k.node.finish(k, left+2*TickInterval)
	} else {
		k.choose()
	}
}
