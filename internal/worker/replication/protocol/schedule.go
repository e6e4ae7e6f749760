package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
)

// slots is how many takeovers may run at once, by need. Each need has its own, so that a tenant
// with a request waiting never queues behind repairs, and repairs pause few tenants at a time.
var slots = [...]int{repair: 32, failover: 128, request: 1024, move: 64}

// windows bound how many of those may have started since the last tick. Takeovers that end within a tick
// are bound by the CPU, and more of them at once would only delay other tenants' commits. Those that
// take longer are waiting for storage, and make room for more.
var windows = [len(slots)]pace.Limits{
	repair:   {Floor: 1, Usual: 8, Ceiling: 32},
	failover: {Floor: 4, Usual: 8, Ceiling: 32},
	request:  {Floor: 96, Usual: 96, Ceiling: 128},
	move:     {Floor: 64, Usual: 64, Ceiling: 64},
}

// However long a queue is, its window is kept wide enough to empty it in backlogTime, as far as the ceiling allows.
const backlogTime = 20 * time.Second

// While requests crowd in for their tenants, and for rushLasts after, takeovers that nobody waits for run one
// at a time. A repair holds its tenant's answers for two round trips, which are slow just then.
const rushLasts = 250 * time.Millisecond

// Clients count as waiting until they haven't for calmAfter.
const calmAfter = 500 * time.Millisecond

// overloadedRepairs is how many run at once in an overload. Their copies would have to wait anyway.
const overloadedRepairs = 4

// Once gatherFrom takeovers for requests are young, more start startBatch at a time, or at the tick. A batch
// shares each packet, and each fsync at the stores and the standbys.
const gatherFrom, startBatch = 8, 16

var retries = backoff.Policy{First: 2 * TickInterval, Last: 4 * time.Second}

// A schedule paces a worker's takeovers. Each tenant counts once, however many requests wait for
// it, so a quiet tenant waits no longer than a hot one.
type schedule struct {
	queues    [len(slots)][]*tenant
	emptyAt   [len(slots)]time.Duration // when each queue last was
	counts    [len(slots)]int
	young     [len(slots)]pace.Window // of those that started since the last tick
	strain    func() pace.Outcome
	rushUntil time.Duration
	waitedAt  time.Duration // when clients were last seen to wait, or a failover to run
	running   []*takeover
	later     []*tenant // to consider again at the next tick
}

// GiveWayTo has takeovers slow down while strain says that clients feel them.
func (n *Node) GiveWayTo(strain func() pace.Outcome) { n.schedule.strain = strain }

func (s *schedule) outcome() pace.Outcome {
	if s.strain == nil {
		return pace.Unfelt
	}
	return s.strain()
}

func (n *Node) window(nd need) *pace.Window {
	w := &n.schedule.young[nd]
	if w.Size() == 0 {
		*w = pace.NewWindow(windows[nd])
	}
	return w
}

// putsOff says whether takeovers of a need must wait for a failure's backlog. A lost zone's repairs are twice as many as its failovers.
func (n *Node) putsOff(nd need) bool { return nd == repair && n.env.Health.State().Backlogged() }

func (n *Node) hasRoom(nd need) bool {
	s := &n.schedule
	if n.putsOff(nd) {
		return false
	}
	if nd < request && n.now < s.rushUntil && s.counts[nd] > 0 {
		return false
	}
	if nd == repair && s.counts[nd] >= overloadedRepairs && n.env.Health.State().Overloaded() {
		return false
	}
	return s.counts[nd] < slots[nd] && n.window(nd).Open(n.now)
}

func (n *Node) clientsWait() bool {
	return n.schedule.waitedAt != 0 && n.now < n.schedule.waitedAt+calmAfter
}

func (n *Node) keepUp(nd need) {
	s, w := &n.schedule, n.window(nd)
	if len(s.queues[nd]) == 0 {
		s.emptyAt[nd] = n.now
	} else if n.putsOff(nd) { // that time doesn't count, or they would all come back at twice the rate
		s.emptyAt[nd] += TickInterval
	}
	ticksLeft := max((s.emptyAt[nd]+backlogTime-n.now)/TickInterval, 1)
	w.Widen(min(float64(len(s.queues[nd]))/float64(ticksLeft), w.Ceiling))
}

// age takes a takeover out of its window.
func (n *Node) age(k *takeover) {
	if !k.young {
		return
	}
	k.young = false
	outcome := n.schedule.outcome()
	if k.need == repair && n.clientsWait() { // or it would widen between any two signs of strain
		outcome = pace.Felt
	}
	n.window(k.need).Leave(n.now, n.now, outcome, len(n.schedule.queues[k.need]) > 0)
}

// A turn is a tenant's place in the schedule, and what earlier attempts have shown.
type turn struct {
	wanted bool         // someone waits for an Answer
	order  lease.Number // the number to claim for a move

	queued    need
	deferred  bool // it is in schedule.later
	notBefore time.Duration
	failures  int

	claimed   lease.Number // the last number that this worker may have won
	contested lease.Number // the last number that it lost

	rival               lease.Number // someone else's claim, seen before its head
	rivalAt, rivalUntil time.Duration
}

// Open makes this worker the tenant's writer if it should be. The outcome goes to [Host.Answer].
func (n *Node) Open(name string) {
	t := n.tenant(name)
	if !t.wanted {
		t.wanted, t.notBefore = true, min(t.notBefore, n.now+time.Duration(min(t.failures, 4))*TickInterval)
	}
	if t.tenure != nil && !t.tenure.closing {
		n.answer(t, t.tenure, nil)
	}
	n.consider(t)
}

// Take makes this worker the tenant's writer in place of the lease from, and gives up if there is a
// later one. The outcome goes to [Host.Answer].
func (n *Node) Take(name string, from lease.Number) {
	t := n.tenant(name)
	if t.claimed <= from {
		t.order, t.notBefore = from+1, 0
	}
	n.Open(name)
}

func (n *Node) answer(t *tenant, tenure *Tenure, err error) {
	if t.wanted {
		t.wanted, t.order, t.accepted = false, 0, false
		n.env.Host.Answer(t.name, tenure, err)
	}
}

// consider gives a tenant its place in the schedule, or forgets it if nothing of it is left.
func (n *Node) consider(t *tenant) { n.place(t, n.gathers()) }

func (n *Node) gathers() bool { return n.window(request).Running() >= gatherFrom }

func (n *Node) place(t *tenant, gather bool) {
	if t.takeover != nil || n.tenants[t.name] != t {
		return
	}
	s := &n.schedule
	nd, again := n.assess(t)
	switch {
	case again || nd != none && n.now < t.notBefore && t.notBefore < n.now+reviewInterval:
		n.postpone(t)
	case nd == none:
		t.queued, t.failures, t.notBefore = none, 0, 0
		if len(t.replicas) == 0 && !t.wanted && t.loss == nil {
			delete(n.tenants, t.name)
		}
	case n.now < t.notBefore: // a review will come first
	case n.hasRoom(nd) && (nd != request || !gather):
		n.start(t, nd)
	case t.queued != nd:
		t.queued, s.queues[nd] = nd, append(s.queues[nd], t)
		if nd == request && len(s.queues[nd]) >= startBatch {
			s.rushUntil = n.now + rushLasts
			n.admitQueued(nd)
		}
	}
}

func (n *Node) start(t *tenant, nd need) {
	k := &takeover{node: n, tenant: t, need: nd, young: true, known: n.known(t)}
	number := n.guess(t, nd)
	t.takeover, t.queued, t.order = k, none, 0
	n.schedule.counts[nd]++
	n.window(nd).Enter()
	n.schedule.running = append(n.schedule.running, k)
	if number != 0 {
		k.prepare(number)
	} else {
		k.read()
	}
}

// finish ends a takeover, gives its slot to the next in line, and rests the tenant for a while.
func (n *Node) finish(k *takeover, rest time.Duration) {
	s, t := &n.schedule, k.tenant
	t.takeover, t.notBefore = nil, n.now+rest
	s.counts[k.need]--
	n.age(k)
	n.admitQueued(k.need)
	if t.tenure != nil {
		t.tenure.publish() // a checkpoint may have waited for the claim
	}
	n.postpone(t)
}

func (n *Node) admitQueued(nd need) {
	w := n.window(nd)
	if nd == request && n.gathers() && min(len(n.schedule.queues[nd]), int(w.Size())-w.Running()) < startBatch {
		return
	}
	for queue := &n.schedule.queues[nd]; len(*queue) > 0 && n.hasRoom(nd); {
		first := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if first.queued == nd {
			first.queued = none
			n.place(first, false)
		}
	}
}

// postpone considers a tenant at the next tick.
func (n *Node) postpone(t *tenant) {
	if !t.deferred {
		t.deferred, n.schedule.later = true, append(n.schedule.later, t)
	}
}

// installed ends the takeover, if there is one, whose lease has now settled or stopped.
func (n *Node) installed(t *tenant, well bool) {
	switch k := t.takeover; {
	case k == nil || k.step != installing:
		n.postpone(t)
	case well:
		t.failures = 0
		n.finish(k, 0)
	default:
		n.finish(k, n.backOff(t))
	}
}

func (n *Node) tickTakeovers() {
	s := &n.schedule
	s.running = slices.DeleteFunc(s.running, func(k *takeover) bool { return !k.current() })
	for _, k := range s.running {
		n.age(k)
	}
	if len(s.queues[request]) >= startBatch {
		s.rushUntil = n.now + rushLasts
	}
	if s.counts[failover] > 0 {
		n.env.Health.NoteQueue()
	}
	if s.counts[failover] > 0 || s.outcome() == pace.Felt {
		s.waitedAt = n.now
	}
	for _, k := range s.running {
		if k.current() {
			k.tick()
		}
	}
	for nd := move; nd > none; nd-- {
		n.keepUp(nd)
		n.admitQueued(nd)
	}
	later := s.later
	s.later = nil
	for _, t := range later {
		t.deferred = false
		n.consider(t)
	}
}

func (n *Node) backOff(t *tenant) time.Duration {
	t.failures++
	return retries.Draw(t.failures, n.cfg.Rand.Int64N)
}

// jitter returns between half of d and all of it.
func (n *Node) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(n.cfg.Rand.Int64N(int64(d/2)+1))
}
