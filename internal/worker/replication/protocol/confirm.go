package protocol

import (
	"cmp"
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A writer confirms its leases in numbered rounds, which name no tenant (R1). One question to a standby
// serves all the reads that arrived before it was asked. roll.go has the standby's part.

// A confirmer is a worker that stands by for some of this one's tenants.
type confirmer struct {
	name        string
	asked       uint64 // the last round
	roll, known uint64 // its roll, and how many of that one's closed replicas have been heard of
	due         urgency
	attached    bool              // a replica, since the last review
	roundWaits  []roundWait       // by rising round
	grants      []lease.ReplicaID // on which the next round asks for a read lease
	lateUntil   time.Duration     // it has held up a read under a full head, and answered no round since
}

// An urgency says how soon a confirmer is to be asked.
type urgency byte

const (
	notDue urgency = iota
	withCompany
	atOnce
)

// A roundWait is a tenure's wait for a round, which would confirm its reads up to the one with that number.
type roundWait struct {
	tenure      *Tenure
	stream      *stream
	read, round uint64
	grants      bool // that very round asks for a read lease
}

// stands says whether the answer would still be of use.
func (p roundWait) stands() bool {
	t := p.tenure
	return (p.read > t.confirmed || p.grants && p.read > t.reading.granted && p.read == t.reading.wanted) && t.own != nil && slices.Contains(t.standbys, p.stream)
}

func (n *Node) confirmer(name string) *confirmer {
	i, found := slices.BinarySearchFunc(n.confirmers, name, func(c *confirmer, name string) int { return cmp.Compare(c.name, name) })
	if !found {
		n.confirmers = slices.Insert(n.confirmers, i, &confirmer{name: name})
	}
	return n.confirmers[i]
}

// askConfirmation sends for proof that no later lease has served (C5).
func (t *Tenure) askConfirmation() {
	switch {
	case !t.settled() || t.confirmed == t.asked:
	case len(t.standbys) == 0:
		t.askStorage()
	default:
		t.askStandbys()
	}
}

// askStandbys hurries only one of them while that is prompt and enough, and prefers one that is about to be asked anyway.
func (t *Tenure) askStandbys() {
	relied := t.firstStandby()
	for _, s := range t.standbys {
		if s.confirmer != nil && s.confirmer.due == atOnce && !t.node.fleet.slow[s.node] {
			relied = s
		}
	}
	prompt := t.prompt(relied) && !t.roused && t.trustsOneStandby()
	for _, s := range t.standbys {
		c := s.confirmer
		if c == nil { // only a cold head goes ahead without
			continue
		}
		hurried := s == relied || !prompt
		if s.pleaded < t.asked {
			grants := hurried && t.reading.wanted == t.asked // a spare's grant would only keep a takeover waiting longer
			s.pleaded, c.roundWaits = t.asked, append(c.roundWaits, roundWait{t, s, t.asked, c.asked + 1, grants})
			if grants {
				s.grants, c.grants = true, append(c.grants, s.replica)
			}
		}
		if hurried {
			t.node.want(c, atOnce)
		} else {
			s.unhurried = true
			t.node.want(c, withCompany)
		}
	}
}

func (n *Node) want(c *confirmer, when urgency) {
	if c.due == notDue {
		if n.asking = append(n.asking, c); len(n.asking) == 1 {
			n.env.Host.Gather()
		}
	}
	c.due = max(c.due, when)
}

// Ask sends the questions that have become due since [Host.Gather].
func (n *Node) Ask() {
	for _, c := range n.asking {
		c.asked++
		n.send(c.name, Message{Kind: Confirm, Unhurried: c.due == withCompany, Round: c.asked, Asker: n.run, Roll: c.roll, Known: c.known, Grants: c.grants})
		c.due, c.grants = notDue, c.grants[:0]
	}
	n.asking = n.asking[:0]
}

func (n *Node) onConfirmed(from string, m *Message) {
	if m.Asker != n.run {
		return
	}
	for _, id := range m.Closed {
		if r := n.byID[id]; r != nil && r.tenure != nil {
			r.tenure.hear(from, &Message{Kind: Refused})
		}
	}
	c := n.confirmer(from)
	if c.roll != m.Roll {
		c.roll, c.known = m.Roll, 0
	}
	c.known, c.lateUntil = max(c.known, m.Known+uint64(len(m.Closed))), 0

	answered := 0
	for ; answered < len(c.roundWaits) && (c.roundWaits[answered].round <= m.Round || fault.Off(fault.R1Round)); answered++ {
		if p := c.roundWaits[answered]; p.stands() {
			p.settle(m)
		}
	}
	c.roundWaits = slices.Delete(c.roundWaits, 0, answered)
}

// settle takes the answer to the awaited round, or to a later one.
func (p roundWait) settle(m *Message) {
	t := p.tenure
	if p.stream.roll != m.Roll && !fault.Off(fault.R1Roll) {
		t.lose(p.stream)
	}
	if !p.stream.lost {
		p.stream.confirmed, t.roused = p.read, false
		if p.grants && p.round == m.Round { // or the question may have been lost
			t.reading.granted = max(t.reading.granted, p.read)
		}
	}
	if t.own != nil {
		t.advance()
	}
}

// reviewConfirmers bounds what either side keeps: the waits for a standby that is silent, and the roll of one that no read asks.
func (n *Node) reviewConfirmers() {
	for _, c := range n.confirmers {
		c.roundWaits = slices.DeleteFunc(c.roundWaits, func(p roundWait) bool { return !p.stands() })
		if c.attached {
			c.attached = false
			n.want(c, withCompany)
		}
	}
}

// askStorage is for a lease with no standby.
func (t *Tenure) askStorage() {
	if t.askingStorage {
		return
	}
	own, round := t.own, t.asked
	t.askingStorage = true
	t.node.env.Heads.Read(t.tenant.name, func(state storage.State, err error) {
		t.askingStorage = false
		switch {
		case err != nil || t.own != own: // the next review asks again
		case state.Promised > own.lease:
			t.Doubt()
		default:
			t.confirmed = max(t.confirmed, round)
			t.release()
			t.askConfirmation()
		}
	})
}
