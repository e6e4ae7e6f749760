package quorum

import (
	"bytes"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
)

// An Op is what a call does.
type Op byte

// The calls. Each but the last two succeeds once a quorum has done it.
const (
	Read    Op = iota // returns the merged state of a quorum
	Claim             // promises State.Promised
	Publish           // publishes State.Head
	Adopt             // merges State, which another group has handed over
	Look              // returns this store's state, for a caller that itself goes to two stores
	Glance            // is a Look if this store has the name asleep and isn't behind, and otherwise a Read
	ops
)

// A Request is one call about one name.
type Request struct {
	Op    Op
	Name  string
	State storage.State
	// Claimant is random for each claim. With it, the same claim may be sent to several stores.
	// A Publish that has one is bound to this history of the group (M4).
	Claimant uint64
	// Unhurried says that its fsyncs may wait a moment, to be shared.
	Unhurried bool
	// Under is the lease of a map that a store must have, or of a later one, to take an Adopt (M7). It is 0 unless that map is weighted.
	Under lease.Number `leveltest:"zero"`

	stay uint16 `leveltest:"zero"` // the name's, at the store that leads the call (M10)
}

// A Result is how a call ended.
type Result byte

// The results.
const (
	OK          Result = iota
	Stale              // refused by the fence
	Unavailable        // the outcome is unknown
	Elsewhere          // the group doesn't serve the name; the outcome is unknown
	results
)

// An Answer ends a call. State is set for a Read or a Claim that is OK.
type Answer struct {
	Result Result
	State  storage.State
}

const (
	maxCalls     = 1 << 16
	refusalTicks = 2   // how long one peer's refusal waits for the others' consent
	resendTicks  = 20  // how long before a call that lacks its quorum is forwarded again. Each further wait is twice as long
	missTicks    = 100 // how long before a silent peer counts as having missed a call
	giveUpTicks  = 500
)

type claimant struct {
	n  lease.Number
	id uint64
}

// calls holds the calls that this store got from clients, from when they arrive until all peers
// have replied or time is up.
type calls struct {
	running      map[uint64]*call
	oldest, next uint64
	missed       []uint64
	starts       []uint64 // of the peers, as last heard
	passed       []uint64 // the latest call that each peer has replied to
	behind       bool     // a call has long lacked its quorum, so a quick Glance would only bring a claim that fails
}

type call struct {
	Request
	id, began uint64
	done      func(Answer) // nil once answered
	answer    Answer       // the states so far, and any peer's refusal
	applied   bool
	synced    bool
	replied   peerSet
	agreed    peerSet
	refusedAt uint64

	forwards    int // so far
	forwardedAt uint64
}

// Call starts a client's call. Unless the store crashes, done runs exactly once, perhaps before
// Call returns. It must not call the Store.
func (s *Store) Call(req Request, done func(Answer)) {
	if len(s.calls.running) >= maxCalls {
		done(Answer{Result: Unavailable})
		return
	}
	c := &call{Request: req, id: s.calls.next, began: s.now, done: done}
	s.calls.running[c.id] = c
	s.calls.next++
	s.whenMerged(req.Name, func() { s.begin(c) })
}

// Missed counts the writes that a peer may have missed since this store started.
func (s *Store) Missed(peer int) uint64 { return s.calls.missed[peer] }

// begin is S1: the store applies the call to itself, and only then forwards it.
func (s *Store) begin(c *call) {
	if c.done == nil {
		return
	}
	c.stay = s.cfg.Table.Stay(c.Name)
	if c.Op == Glance {
		if own := s.apply(Request{Op: Look, Name: c.Name, stay: c.stay}); own.State.Asleep() && !s.calls.behind {
			c.finish(own)
			delete(s.calls.running, c.id)
			return
		}
		c.Op = Read
	}
	switch {
	case !s.foreign(c.Request):
		c.answer = s.apply(c.Request)
	case s.cfg.Table.Full(): // it grants no claim, and leaves the publish to its peers too
		c.answer.Result = Unavailable
	default:
		c.answer.Result = Stale
	}
	if c.answer.Result != OK || c.Op == Look {
		c.finish(c.answer)
		delete(s.calls.running, c.id)
		return
	}
	c.applied = true
	s.forward(c)
	s.whenDurable(c.Request, c.answer.State, func() {
		c.synced = true
		s.advance(c)
	})
}

// forward sends a call to the peers that haven't replied.
func (s *Store) forward(c *call) {
	c.forwards, c.forwardedAt = c.forwards+1, s.now
	msg := message{kind: forward, start: s.cfg.Start, id: c.id, request: c.Request}.encode()
	for p, peer := range s.cfg.Peers {
		if !c.replied.has(p) {
			s.cfg.Send(peer, msg)
		}
	}
}

func (s *Store) lacksQuorum(c *call) bool { return c.applied && c.done != nil && !s.carried(c) }

func (s *Store) overdue(c *call) bool { return s.now >= c.forwardedAt+resendTicks<<(c.forwards-1) }

// overtaken says whether a peer has replied to a later call, but not to this one.
func (s *Store) overtaken(c *call) bool {
	for p, latest := range s.calls.passed {
		if latest > c.id && !c.replied.has(p) {
			return true
		}
	}
	return false
}

func (q Request) bound() bool { return q.Op == Publish && q.Claimant != 0 }

// foreign is M4: a bound publish needs a claim that this start has granted, or a head that the store has already.
// Peers don't ask again, since a forwarded call can't outlive the start that it was sent to.
func (s *Store) foreign(req Request) bool {
	head := req.State.Head
	return req.bound() && !s.granted(req.Name, claimant{head.Lease, req.Claimant}) &&
		!bytes.Equal(s.cfg.Table.Get(req.Name).Head.Append(nil), head.Append(nil))
}

func (s *Store) granted(name string, who claimant) bool {
	return who.id != 0 && (s.claims[0][name] == who || s.claims[1][name] == who)
}

// apply is the one place where a call meets the fence, whether a client sent it or a peer.
func (s *Store) apply(req Request) Answer {
	table := s.cfg.Table
	if req.Op != Adopt && (!table.Serves(req.Name) || table.Stay(req.Name) != req.stay) {
		return Answer{Result: Elsewhere}
	}
	if req.Op != Read && req.Op != Look && table.Full() || table.MapLease() < req.Under {
		return Answer{Result: Unavailable}
	}
	old := table.Get(req.Name)
	next, ok := old, true
	switch req.Op {
	case Claim:
		next, ok = s.claim(old, req)
	case Publish:
		next, ok = old.Publish(req.State.Head)
	case Adopt:
		next = old.Merge(req.State)
	}
	if !ok {
		return Answer{Result: Stale}
	}
	s.put(req.Name, old, next)
	if req.Op == Publish || req.Op == Adopt {
		if s.cfg.Published != nil {
			s.cfg.Published(req.Name)
		}
		return Answer{}
	}
	return Answer{State: next}
}

// claim refuses n == promised, unless this start of the store made that promise to this claimant.
func (s *Store) claim(old storage.State, req Request) (storage.State, bool) {
	who := claimant{req.State.Promised, req.Claimant}
	if who.n == old.Promised && s.granted(req.Name, who) {
		return old, true
	}
	next, ok := old.Claim(who.n)
	if ok {
		s.claims[0][req.Name] = who
	}
	return next, ok
}

// whenDurable waits for no other name's writes, so a head that is on disk already is settled at once. A read waits only
// for a claim that has no head: its reader gives that claimant a turn, which mustn't pass while the claimant itself still waits here.
func (s *Store) whenDurable(req Request, found storage.State, run func()) {
	switch {
	case s.disk.latest[req.Name] == 0 && s.disk.latest[storage.SlotMapName] == 0, req.Op == Read && found.Promised <= found.Head.Lease:
		run()
	case req.Op == Read, req.Unhurried:
		s.disk.afterAnySync(run)
	default:
		s.disk.afterSync(run)
	}
}

func (s *Store) onForward(p int, m message) {
	s.whenMerged(m.request.Name, func() {
		answer := s.apply(m.request)
		reply := func() { s.send(p, message{kind: forwardReply, start: m.start, id: m.id, answer: answer}) }
		if answer.Result == OK {
			s.whenDurable(m.request, answer.State, reply)
			return
		}
		if answer.Result == Stale && s.cfg.Refused != nil {
			s.cfg.Refused()
		}
		reply()
	})
}

func (s *Store) onForwardReply(p int, m message) {
	s.calls.passed[p] = max(s.calls.passed[p], m.id)
	c := s.calls.running[m.id]
	if c == nil || !c.applied || c.replied.has(p) {
		return
	}
	c.replied = c.replied.with(p)
	switch result := m.answer.Result; result {
	case OK:
		c.agreed, c.answer.State = c.agreed.with(p), c.answer.State.Merge(m.answer.State)
	case Unavailable:
		s.miss(c, p)
	default:
		c.answer.Result, c.refusedAt = result, s.now
	}
	s.advance(c)
}

// carried says whether the peers that have agreed make a quorum with this store.
func (s *Store) carried(c *call) bool {
	votes := 1 + c.agreed.size()
	return votes >= voting.Quorum(s.size()) || votes == voting.Wide/2 && fault.Off(fault.V1)
}

// advance answers c if its fate is known, and forgets it once nothing more can come of it.
func (s *Store) advance(c *call) {
	all, hopeless := c.replied.size() == len(s.cfg.Peers), (c.replied&^c.agreed).size() > voting.Spare(s.size())
	switch {
	case s.carried(c):
		if c.synced {
			c.finish(Answer{State: c.answer.State})
		}
	case c.answer.Result != OK:
		if hopeless || s.now >= c.refusedAt+refusalTicks {
			c.finish(Answer{Result: c.answer.Result})
		}
	case hopeless:
		c.finish(Answer{Result: Unavailable})
	}
	if s.now >= c.began+giveUpTicks {
		c.finish(Answer{Result: Unavailable})
	}
	if c.done != nil || !all && c.Op != Read && s.now < c.began+missTicks {
		return
	}
	for p := range s.cfg.Peers {
		if !c.replied.has(p) {
			s.miss(c, p)
		}
	}
	delete(s.calls.running, c.id)
}

// meet hears which start a peer is. A new one hasn't got the calls that were forwarded so far. If another peer is down, those would
// wait in vain, so their clients are told to send them again. The store can't do that for a bound publish (M4).
func (s *Store) meet(p int, start uint64) {
	restarted := s.calls.starts[p] != 0 && s.calls.starts[p] != start
	s.calls.starts[p] = start
	for id := s.calls.oldest; restarted && id < s.calls.next; id++ {
		if c := s.calls.running[id]; c != nil && c.applied && !s.carried(c) && !c.replied.has(p) {
			c.finish(Answer{Result: Unavailable})
		}
	}
}

func (s *Store) miss(c *call, p int) {
	if c.applied && c.Op != Read {
		s.calls.missed[p]++
	}
}

func (c *call) finish(a Answer) {
	if done := c.done; done != nil {
		c.done = nil
		done(a)
	}
}

// tickCalls forwards again the calls that may have been lost. Those that no later one has overtaken may only
// be in a queue, which copies would lengthen. So the last of them goes ahead, and its reply tells of the rest.
func (s *Store) tickCalls() {
	var last *call
	s.calls.behind = false
	for id := s.calls.oldest; id < s.calls.next; id++ {
		c := s.calls.running[id]
		if c == nil {
			if id == s.calls.oldest {
				s.calls.oldest++
			}
			continue
		}
		if s.advance(c); !s.lacksQuorum(c) {
			continue
		}
		s.calls.behind = s.calls.behind || s.now >= c.began+resendTicks
		if c.bound() { // it mustn't reach a later start of a peer (M4)
			continue
		}
		if last = c; s.overdue(c) && s.overtaken(c) {
			s.forward(c)
		}
	}
	if last != nil && s.overdue(last) {
		s.forward(last)
	}
}
