package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// A stream is a writer's view of one standby. Records go out as they are appended while the standby
// keeps up. Once it lags they are read back from the log, one batch for each acknowledgement.
type stream struct {
	node        string
	watched     bool              // since its first review
	prior       lease.ReplicaID   // its replica under the lease before, if any
	replica     lease.ReplicaID   // 0 until it has attached
	directory   lease.DirectoryID // that holds that replica
	start       uint64            // of the process that holds that replica
	roll        uint64            // that the replica is on
	confirmer   *confirmer        // nil until it has attached
	pleaded     uint64            // the last read for which it has been asked
	confirmed   uint64            // and the last that it has confirmed
	grants      bool              // it has been asked for a read lease since it was last told that none is held
	sent, acked lease.TXID
	reading     *tail         // set while a batch is being read for it
	askedAt     time.Duration // when it was first asked to attach
	heardAt     time.Duration
	busyAt      time.Duration // when it was last sent a record while it owed no acknowledgement
	unhurried   bool          // it has been sent an unhurried message since the last probe
	held        bool          // its next batch waits for [Tenure.mayCopy]
	queued      bool          // it is in copying.queued
	flying      bool          // it may have a batch in copying.flying
	prepared    lease.Number  // the lease for which it has read its log back
	lost        bool          // it has refused this writer
	lostAt      time.Duration
}

func (t *Tenure) standby(node string) *stream {
	if i := slices.IndexFunc(t.standbys, func(s *stream) bool { return s.node == node }); i >= 0 {
		return t.standbys[i]
	}
	return nil
}

func (t *Tenure) tell(s *stream, m Message) bool {
	m.Lease, m.To, m.From = t.own.lease, s.replica, t.own.id
	s.unhurried = s.unhurried || m.Unhurried || m.Delegated
	return t.node.send(s.node, m)
}

// ship sends the records in m, which are the next that s lacks.
func (t *Tenure) ship(s *stream, m Message) {
	if s.acked == s.sent {
		s.busyAt = t.node.now
	}
	m.Kind, m.Base = Append, t.own.at(s.sent)
	if s.grants && !t.reading.wants {
		s.grants, m.Round = false, s.confirmer.asked
	}
	if t.tell(s, m) {
		s.sent += lease.TXID(len(m.Records))
	}
}

// catchUp sends the next batch to a standby that has acknowledged all that it was sent.
func (t *Tenure) catchUp(s *stream) {
	if s.sent < t.own.base.TXID { // it must jump to the checkpoint
		t.announce(s.node, t.head)
		s.sent = t.own.base.TXID
	}
	if s.sent == t.own.last() || s.reading != nil {
		return
	}
	own, after, refs := t.own, s.sent, t.mayCopy(s, batch(t.own.after(s.sent)))
	s.held = len(refs) == 0
	if s.held {
		return
	}
	tail := &tail{upTo: after + lease.TXID(len(refs))}
	s.reading = tail
	t.node.log.read(refs, func(payloads [][]byte) {
		s.reading = nil
		switch {
		case t.own != own || t.standby(s.node) != s:
		case s.sent != after || after < own.base.TXID || len(payloads) == 0:
			t.catchUp(s)
		case len(payloads) < len(refs):
			t.ship(s, Message{Records: payloads})
		default:
			t.ship(s, Message{Records: append(payloads, tail.payloads...)})
		}
	})
}

// A tail keeps the records that are appended while the log's last batch is being read. Without it,
// the standby of a busy tenant would always be one read behind.
type tail struct {
	upTo     lease.TXID
	payloads [][]byte
	size     int
}

func (t *tail) offer(txid lease.TXID, payload []byte) {
	if txid == t.upTo+1 && t.size+len(payload) <= 4*maxBatch {
		t.upTo, t.size, t.payloads = txid, t.size+len(payload), append(t.payloads, slices.Clone(payload))
	}
}

// hear handles a standby's message about the current lease.
func (t *Tenure) hear(from string, m *Message) {
	s := t.standby(from)
	switch {
	case s == nil:
		return
	case m.Kind == Refused:
		t.lose(s)
	case m.Kind == Attached && s.replica == 0:
		if !t.own.holds(m.End) && m.End.TXID >= t.own.base.TXID {
			t.lose(s)
			break
		}
		s.replica, s.directory, s.start = m.From, m.Directory, m.Round
		s.roll, s.confirmer = m.Roll, t.node.confirmer(from)
		s.confirmer.attached = true
		s.sent, s.heardAt = m.End.TXID, t.node.now
		t.catchUp(s)
	case m.From != s.replica:
		return
	case m.Kind == Ack:
		t.onAck(s, m)
	case m.Kind == Prepared:
		s.prepared = lease.Number(m.Round)
	}
	if t.own != nil {
		t.advance()
	}
}

func (t *Tenure) onAck(s *stream, m *Message) {
	if m.Base.TXID > t.own.base.TXID && !t.own.holds(m.Base) {
		t.lose(s) // it has stored something other than what we appended
		return
	}
	if m.Base.TXID > s.acked {
		t.node.env.Health.SetLagging(s.node, false)
		delete(t.node.filling.late, s.node)
	}
	s.acked, s.heardAt = max(s.acked, m.Base.TXID), t.node.now
	s.sent = max(s.sent, s.acked)
	if !m.OK {
		s.sent = max(m.End.TXID, s.acked)
	}
	if s.flying {
		t.node.copied(s)
	}
	if !m.OK || s.acked == s.sent {
		t.catchUp(s)
	}
}

func (t *Tenure) lose(s *stream) {
	if !s.lost {
		s.lost, s.lostAt = true, t.node.now
	}
	t.node.consider(t.tenant)
}

// reviewStream asks how far a standby is, if it is behind, has restarted or has long been quiet.
func (t *Tenure) reviewStream(s *stream) {
	peer := t.node.env.Health.Watch(s.node)
	s.watched = true
	if s.held && !s.lost {
		s.held = false
		t.catchUp(s)
	}
	quiet := t.node.now - s.heardAt
	behind := !s.held && s.acked < t.own.last() && t.node.now-max(s.heardAt, s.busyAt) >= reviewInterval/2+t.node.lag(2)
	if s.replica != 0 && !s.lost && !peer.Down && (behind || peer.StartedAt > s.heardAt || quiet > quietLink) {
		t.probe(s)
	}
}

// probe asks how far a standby is. That also hurries all that it was sent before.
func (t *Tenure) probe(s *stream) {
	s.unhurried = false
	t.tell(s, Message{Kind: Append, Base: t.own.at(max(s.sent, t.own.base.TXID))})
}

// fit says whether a standby can stay one. One that flaps can only if the tenure has no steady one.
func (t *Tenure) fit(s *stream) bool {
	steady := func(s *stream) bool { return !t.node.env.Health.Watch(s.node).Flapping }
	return !s.lost && (t.node.eligible(s.node) && (steady(s) || !slices.ContainsFunc(t.standbys, steady)) || fault.Off(fault.Timeouts))
}

// needsRepair says whether a takeover by this same writer would give it better standbys (L1).
func (t *Tenure) needsRepair() bool { return !t.allFit() || t.short() || t.limps() }

func (t *Tenure) allFit() bool {
	return !slices.ContainsFunc(t.standbys, func(s *stream) bool { return !t.fit(s) })
}

// short says whether the tenure could have more standbys. One that would share a zone with the other is left to [Node.regroup].
func (t *Tenure) short() bool {
	return len(t.standbys) < t.node.cfg.Standbys && t.node.unpaired(t.head.Members) > len(t.standbys)
}
