package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

// attachGrace is how long a ready lease waits for its second standby.
const attachGrace = 25 * time.Millisecond

// logPatience is how long a new lease's answers wait for the log alone, before a checkpoint is asked for too.
const logPatience = timing.Silence

// A leaseState is the part of a tenure that belongs to its current lease: the members, and the heads
// that name them (T4, T5).
type leaseState struct {
	head        lease.Head // settled content, under the current lease and the last seq sent
	standbys    []*stream
	floor       lease.TXID // all that an earlier lease may have committed
	adoptLimit  lease.Pos  // how much of its earlier replica a standby may keep
	stage       stage
	readyAt     time.Duration // when floor reached two disks
	installedAt time.Duration
	regrouping  bool     // a repair is due, only to get better standbys
	paired      bool     // its standbys share a zone, so a commit needs the writer's disk (C3)
	skippedLate bool     // this lease went ahead without a standby that was only late, and was no repair
	swapping    bool     // this lease only regroups, follows one that skipped a late standby, or passes a stray claim: no member had failed
	ordinary    bool     // this lease began with a move or a cold open, or only swaps have followed one
	invited     []string // the workers that were asked to attach
	former      []string // the workers to tell once a head is settled, so that they drop replicas

	fullness

	change     *change // what the host wants published
	publishing bool
	closing    bool // F3: it serves no more

	unanswered *lease.Head // the last with new content or members, if its Publish failed: it may still win
}

type stage byte

const (
	attaching stage = iota // the members may still change
	ready                  // floor is on two disks, and a second standby has a moment to join
	proposed               // a head was sent, which fixes the members
	settled
)

var errBehind = errors.New("with no standby, a checkpoint must hold all that was committed")

// A change is a head that the host has asked for.
type change struct {
	content         lease.Content
	cold, tombstone bool
	done            func(error)
}

// settled says whether the lease has a settled head. That stays so while it closes, so it is no licence to answer.
func (l *leaseState) settled() bool { return l.stage == settled }

func (l *leaseState) standbyMembers() (members []lease.Member) {
	for _, s := range l.standbys {
		members = append(members, lease.Member{Node: s.node, Directory: s.directory, Replica: s.replica})
	}
	return members
}

// wantsNewLease says whether the writer has a reason to take over from itself (T6).
func (t *Tenure) wantsNewLease() bool { return t.doubted || t.regrouping || t.needsRepair() }

// install makes own the tenure's replica, and starts to attach standbys to it. It prefers the
// members of the head before, since they already hold the log.
func (t *Tenure) install(own *replica, before []lease.Member) {
	t.own, own.tenure, t.doubted, t.adoptLimit = own, t, false, own.end()
	t.head.Version = lease.Version{Lease: own.lease}
	t.head.Members = []lease.Member{{Node: t.node.cfg.Name, Directory: t.node.cfg.Directory, Replica: own.id}}
	t.stage, t.standbys, t.invited = attaching, nil, nil
	t.reading.giveUp()
	t.installedAt, t.regrouping, t.skippedLate, t.ordinary = t.node.now, false, false, t.ordinary && t.swapping
	t.fullness, t.head.Full, t.head.Floor = fullness{bareAt: t.node.now}, false, 0
	for _, m := range before {
		t.remember(m.Node)
	}
	t.recruit(before)
}

func (t *Tenure) remember(node string) {
	if node != t.node.cfg.Name && !slices.Contains(t.former, node) {
		t.former = append(t.former, node)
	}
}

func (t *Tenure) recruit(before []lease.Member) {
	for _, m := range t.node.pick(t.tenant.name, before, t.invited) {
		s := &stream{node: m.Node, prior: m.Replica, acked: t.own.base.TXID, askedAt: t.node.now}
		t.standbys, t.invited = append(t.standbys, s), append(t.invited, m.Node)
		t.remember(m.Node)
		t.askToAttach(s)
	}
	t.notePaired()
}

func (t *Tenure) askToAttach(s *stream) {
	t.node.send(s.node, Message{
		Kind: Attach, Tenant: t.tenant.name, Lease: t.own.lease, To: s.prior, From: t.own.id, Base: t.own.base, End: t.adoptLimit,
		Round: t.node.run,
	})
}

// gather says whether the first head can be sent: the chosen log must be on two members' disks, or
// in the checkpoint (T4).
func (t *Tenure) gather() bool {
	now, had := t.node.now, len(t.standbys)
	t.standbys = slices.DeleteFunc(t.standbys, func(s *stream) bool {
		return !t.fit(s) || s.replica == 0 && now-s.askedAt >= timing.Attach+t.node.lag(2)
	})
	if had > 0 && len(t.standbys) == 0 {
		t.recruit(nil)
	}
	if t.change != nil && t.change.cold {
		return true
	}
	if len(t.standbys) == 0 {
		return true // publish waits for a checkpoint that holds floor
	}
	pending := func(s *stream) bool { return s.replica == 0 }
	joined := slices.ContainsFunc(t.standbys, func(s *stream) bool { return !pending(s) })
	if !joined || t.quorum() < t.floor {
		t.stage = attaching
		return joined && t.goAlone()
	}
	if t.stage == attaching {
		t.stage, t.readyAt = ready, now
	}
	if now-t.readyAt <= attachGrace+t.node.lag(1) && slices.ContainsFunc(t.standbys, pending) {
		return false
	}
	t.skippedLate = (!t.served || t.swapping) && slices.ContainsFunc(t.standbys, pending)
	t.standbys = slices.DeleteFunc(t.standbys, pending)
	return true
}

// goAlone lets a checkpoint overtake a log that is slow to reach two members, since no answer leaves meanwhile. If the
// checkpoint comes first, the lease goes ahead with no standby (T4), and the repair that follows has little to read.
func (t *Tenure) goAlone() bool {
	switch {
	case t.node.now-t.installedAt < logPatience+t.node.lag(4) || len(t.waiters) == 0 && t.change == nil:
		return false
	case t.change != nil && t.change.content.TXID >= t.floor:
		t.standbys = nil
		return true
	}
	t.endChange(errBehind)
	t.node.env.Host.Hurry(t)
	return false
}

// Publish settles a head with new content: a checkpoint, or other settings. One that fails may
// still win later.
func (t *Tenure) Publish(content lease.Content, done func(error)) {
	t.request(&change{content: content, done: done})
}

// InDoubt returns the content of a Publish that has failed and may still win, if there is one and the tenure serves.
func (t *Tenure) InDoubt() *lease.Content {
	if t.unanswered == nil || !t.settled() {
		return nil
	}
	return &t.unanswered.Content
}

// Sleep stops serving for good, and settles a head with no members (F3).
func (t *Tenure) Sleep(content lease.Content, done func(error)) {
	t.request(&change{content: content, cold: true, done: done})
}

// Delete stops serving for good, and settles a tombstone that is due for clean-up. The tombstone
// holds kept, which is nothing or a checkpoint of everything, as in F3.
func (t *Tenure) Delete(kept lease.Content, done func(error)) {
	if len(kept.Manifest) == 0 {
		kept.TXID = t.Last()
	}
	kept.SweepAt = 1
	t.request(&change{content: kept, cold: true, tombstone: true, done: done})
}

func (t *Tenure) request(c *change) {
	switch txid := c.content.TXID; {
	case t.own == nil || t.closing:
		c.done(ErrStopped)
	case t.Unclaimed():
		c.done(ErrUnavailable)
	case t.change != nil:
		c.done(errors.New("another head of this tenant is being published"))
	case !t.own.covers(txid) || c.cold && txid != t.own.last():
		c.done(fmt.Errorf("a checkpoint at txid %d doesn't fit the log (%d, %d]", txid, t.own.base.TXID, t.own.last()))
	default:
		t.change, t.closing = c, c.cold
		t.publish()
	}
}

func (t *Tenure) endChange(err error) {
	if c := t.change; c != nil {
		t.change = nil
		c.done(err)
	}
}

// publish sends the next head, if one is due: a lease's first (T5), one that the host asked for, or one for the mark.
func (t *Tenure) publish() {
	if t.publishing || t.tenant.takeover.claiming() {
		return
	}
	if t.settled() && t.change == nil {
		t.publishMark()
		return
	}
	if t.stage < proposed && !t.gather() || t.heldForReadLeases() {
		return
	}
	if t.stage < proposed {
		t.stage = proposed
		t.head.Members = slices.Concat(t.head.Members, t.standbyMembers())
		for _, s := range t.standbys {
			if s.replica != 0 { // only a cold head goes ahead without
				t.own.partners = append(t.own.partners, partner{s.node, s.start})
			}
		}
		t.weighFullness()
	}
	head, c := t.head, t.change
	if !t.settled() && len(t.standbys) > 0 && !t.closing {
		// A first head is sent again until it settles. If one try carried a checkpoint and the next
		// didn't, a standby that settled the earlier one would have trimmed too much (F1).
		c = nil
	}
	if c != nil {
		head.Content, head.Sum, head.Deleted = c.content, t.own.at(c.content.TXID).Sum, c.tombstone
		if c.cold {
			head.Members = nil
		}
	}
	if carry := t.node.cfg.Carry; carry != nil && t.unanswered != nil && t.unanswered.Settings != nil && !head.Deleted {
		head.Settings = carry(head.Settings, t.unanswered.Settings)
	}
	if !head.Cold() {
		head.SweepAt = 0 // only a cold tenant is swept by others
	}
	if !t.settled() && max(head.TXID, t.quorum()) < t.floor {
		switch {
		case len(t.standbys) > 0:
		case t.doubted && !t.served: // C6: storage has refused the checkpoint that it needs
			t.Stop()
		default:
			t.endChange(errBehind)
			t.node.env.Host.Hurry(t)
		}
		return
	}
	t.stamp(&head)
	done := func(err error) { t.published(head, c, err) }
	if t.Unclaimed() {
		t.node.env.Heads.Reopen(t.tenant.name, t.reopens, head, done)
	} else {
		t.node.env.Heads.Publish(t.tenant.name, head, done)
	}
}

// stamp gives a head its floor, marks it full if it may be, and notes that it is on its way.
func (t *Tenure) stamp(head *lease.Head) {
	head.Floor = 0
	if t.floor > head.TXID && !fault.Off(fault.T8) {
		head.Floor = t.floor
	}
	head.Full = !head.Cold() && t.mayMark()
	if t.head.Full && !head.Full {
		t.head.Full, t.bareAt = false, t.node.now
	}
	t.bound, t.publishing = t.bound || head.Full, true
	t.head.Seq++
}

func (t *Tenure) published(head lease.Head, c *change, err error) {
	t.publishing = false
	if t.own == nil {
		return
	}
	if c != nil {
		t.change = nil // before settle, which may publish again
		defer c.done(err)
	}
	t.unanswered = &head
	if err == nil {
		t.unanswered = nil
		t.settle(head)
	}
	switch {
	case head.Cold():
		t.Stop()
		if err == nil {
			t.node.learn(t.tenant, head)
		}
	case !errors.Is(err, storage.ErrStale) || head.Lease != t.own.lease:
		if err == nil || t.settled() {
			t.advance()
		}
	case t.settled():
		t.Doubt()
		t.publish()
	default: // this lease can never serve
		t.Stop()
	}
}

// settle acts on a head whose Publish has succeeded.
func (t *Tenure) settle(head lease.Head) {
	t.head.Content, t.head.Sum = head.Content, head.Sum
	if head.Lease != t.own.lease { // a checkpoint from just before the standbys were replaced
		t.node.env.Host.Changed(t)
		return
	}
	first := !t.settled()
	t.settleMark(head)
	t.stage, t.served, t.committed = settled, true, max(t.committed, t.floor, head.TXID)
	for _, s := range t.standbys {
		t.remember(s.node)
	}
	for _, node := range t.former {
		t.announce(node, head)
	}
	t.former = t.former[:0]
	if head.Cold() {
		t.release()
		return
	}
	t.node.learn(t.tenant, head)
	t.node.env.Host.Changed(t)
	for _, s := range t.standbys {
		if s.sent < t.own.base.TXID {
			t.catchUp(s)
		}
	}
	if len(t.standbys) == 0 && head.TXID < t.own.last() {
		t.node.env.Host.Hurry(t)
	}
	if first {
		t.askConfirmation()
		t.node.installed(t.tenant, len(t.standbys) == t.node.cfg.Standbys && !t.limps() || !t.needsRepair())
	}
}

// announce tells a worker about a settled head, so that it trims (F1) or drops (F2) its replica.
func (t *Tenure) announce(node string, head lease.Head) {
	t.node.send(node, Message{Kind: Settled, Tenant: t.tenant.name, Lease: head.Lease, Members: head.Members, Base: head.Checkpoint()})
}
