package protocol

import (
	"errors"
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

// A full head promises that every commit is on all three members' disks, so after a power cut any two of them can take
// over (W1-W4). The mark comes and goes within a lease, at the price of one head each time. So a late member holds commits
// up only for a moment, and a takeover never waits for a third copy.

const (
	// lateAfter is how long an answer waits for the third member alone.
	lateAfter = 2 * TickInterval
	// lateFor is how long that member then counts as late, unless it does what it was late for.
	lateFor = timing.GiveUp
	// refillAfter is how long a tenure that has met a late member commits on two, at least.
	refillAfter = timing.Silence
)

// filling is a node's state about full heads.
type filling struct {
	on      bool
	late    map[string]time.Duration // until when, by standby
	held    []*Tenure                // those whose answers have waited for a third member since the last tick
	marking int                      // how many heads are on their way that only set or clear the mark
}

// A fullness is a lease's state about them. Its head says Full once every head that a claim can return does.
type fullness struct {
	wanted bool // commits wait for all three, so that a head can be full
	bound  bool // they must, since a claim may return a full head (W2)

	owed       lease.TXID // what two members had at owedAt
	owedAt     time.Duration
	owedRead   uint64 // what one standby had confirmed at owedReadAt
	owedReadAt time.Duration
	refillAt   time.Duration
	retryAt    time.Duration // after storage has failed
	bareAt     time.Duration // when its head last stopped being full
}

// SetFullHeads says whether the tenants that this worker writes should commit on all three members. No takeover goes by that.
func (n *Node) SetFullHeads(on bool) { n.filling.on = on }

// needsAll says whether a commit now waits for all three members.
func (f *fullness) needsAll() bool { return f.wanted || f.bound && !fault.Off(fault.W2) }

// onAll returns the last txid that every member has on disk.
func (t *Tenure) onAll() lease.TXID {
	least := t.own.synced
	for _, s := range t.standbys {
		least = min(least, s.acked)
	}
	return max(least, t.own.base.TXID)
}

// mayMark is W1.
func (t *Tenure) mayMark() bool {
	return t.wanted && (t.onAll() >= max(t.floor, t.committed, t.delegated) || fault.Off(fault.W1))
}

// tardy says whether a member is known to be slow or late.
func (t *Tenure) tardy() bool {
	n := t.node
	return n.fleet.slow[n.cfg.Name] || n.now-n.log.progressAt > lateAfter ||
		slices.ContainsFunc(t.standbys, func(s *stream) bool { return t.mute(s) || n.fleet.slow[s.node] || n.now < n.filling.late[s.node] })
}

// weighFullness follows the setting, and begins to wait for all three members once they keep up.
func (t *Tenure) weighFullness() {
	n := t.node
	t.wanted = t.wanted && n.filling.on
	if t.wanted || !n.filling.on || n.now < t.refillAt || len(t.standbys) < 2 {
		return
	}
	behind := func(s *stream) bool { return s.replica == 0 || s.sent < t.own.last() }
	if t.wanted = !slices.ContainsFunc(t.standbys, behind) && !t.tardy() && t.allFit(); t.wanted {
		t.hurryAll()
	}
}

// hurryAll has both standbys acknowledge all that they were sent.
func (t *Tenure) hurryAll() {
	t.expected = t.own.last()
	for _, s := range t.standbys {
		if s.acked < t.expected {
			t.probe(s)
		}
	}
}

// commitOnAll is W2's count. It gives up on a third member that is known to be tardy, and has any other watched.
func (t *Tenure) commitOnAll() {
	n := t.node
	t.committed = max(t.committed, t.onAll())
	if !t.held() {
		return
	}
	if t.owed <= t.committed {
		t.owed, t.owedAt = min(t.quorum(), t.expected), n.now
	}
	t.hold(t.tardy())
}

// hold has an answer watched that waits only for a third member, which may be known to be late.
func (t *Tenure) hold(late bool) {
	if t.wanted && late {
		t.fallBack()
	}
	if !t.holding {
		t.holding, t.node.filling.held = true, append(t.node.filling.held, t)
	}
}

// fallBack has the mark cleared.
func (t *Tenure) fallBack() { t.wanted, t.refillAt = false, t.node.now+refillAfter }

// overdue says whether to give up on a third member that has been awaited since then.
func (t *Tenure) overdue(since time.Duration) bool {
	return t.node.now-since > lateAfter+t.node.lag(1) || !t.allFit()
}

// held says whether an answer waits only for a third member's disk.
func (t *Tenure) held() bool {
	return t.own != nil && t.settled() && len(t.waiters) > 0 && min(t.quorum(), t.expected) > t.committed
}

// awaitsThird says whether an answer waits only for a third member's disk or word.
func (t *Tenure) awaitsThird() bool { return t.held() || t.readHeld() }

// tickHeld finds the members that are late.
func (n *Node) tickHeld() {
	n.filling.held = slices.DeleteFunc(n.filling.held, func(t *Tenure) bool {
		t.findLateDisks()
		t.findLateWords()
		t.holding = t.awaitsThird()
		return !t.holding
	})
}

// findLateDisks gives up on a member for which a commit has waited too long.
func (t *Tenure) findLateDisks() {
	if !t.held() || !t.overdue(t.owedAt) {
		return
	}
	for _, s := range t.standbys {
		if s.acked < t.owed {
			t.node.filling.late[s.node] = t.node.now + lateFor
		}
	}
	t.fallBack()
	t.advance()
}

// publishMark sends a head that only sets or clears the mark, if one is due. The lease must be serving.
func (t *Tenure) publishMark() {
	n := t.node
	due := t.bound && !t.wanted || !t.head.Full && t.mayMark()
	if !due || n.now < t.retryAt || n.filling.marking >= slots[repair] && !t.awaitsThird() {
		return
	}
	head := t.head
	if t.unanswered != nil { // a standby may have settled that one, and trimmed its log (F1). To the host, it just wins late.
		head.Content, head.Sum = t.unanswered.Content, t.unanswered.Sum
	}
	t.stamp(&head)
	n.filling.marking++
	n.env.Heads.Publish(t.tenant.name, head, func(err error) {
		n.filling.marking--
		switch t.publishing = false; {
		case t.own == nil:
			return
		case head.Lease != t.own.lease:
		case err == nil:
			t.settleMark(head)
		default:
			if t.retryAt = n.now + resendInterval; errors.Is(err, storage.ErrStale) {
				t.Doubt()
			}
		}
		t.advance()
	})
}

// settleMark takes the last head that the lease has sent, once that is settled.
func (t *Tenure) settleMark(head lease.Head) {
	if t.bound && !head.Full && !head.Cold() {
		t.node.env.Host.Count(Unmarked)
	}
	t.bound, t.head.Full = head.Full, head.Full
}

// anyTwo is W3: two members of a full head have answered from their own directories, and one of those isn't lost.
func (k *takeover) anyTwo() bool {
	own := 0
	for _, a := range k.answers {
		if a.own {
			own++
		}
	}
	return (k.head.Full || fault.Off(fault.W3)) && own >= 2 && len(k.lost()) < 2
}
