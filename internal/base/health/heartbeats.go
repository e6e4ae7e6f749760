package health

import (
	"slices"
	"time"

	"paddock/internal/base/placement"
	"paddock/internal/base/timing"
	"paddock/internal/base/wire"
)

// Workers that share a lease are partners, and must notice a failure while nobody waits. So they exchange
// heartbeats. A worker is a partner only while it is being asked about, so the cost doesn't grow with the fleet.

// watchFor is how long interest in a partner lasts.
const watchFor = 5 * time.Second

// The fewest late partners, and the fewest failure domains among them, that make a storm.
const stormPartners, stormDomains = 6, 3

// A Heartbeat tells a partner that its sender can work with it.
type Heartbeat struct {
	Start    uint64        // differs at each start of the sender
	Watching bool          // the sender wants heartbeats back
	Able     bool          // the sender hears the receiver, can send it records, has no [Trouble], and has room in its log
	Full     bool          // it would be able, but for the room
	Crowded  bool          // it holds as many tenants as its memory allows
	Flaps    bool          // the receiver keeps falling silent
	Standing int           // for how many tenants the sender stands by
	Unheard  time.Duration // if Able or Full, for how long the receiver's next heartbeat is overdue there
	Accuses  []string      // the partners that the sender takes for down
}

// Append encodes the heartbeat onto b.
func (h *Heartbeat) Append(b []byte) []byte {
	b = wire.Bool(wire.Bool(wire.Fixed(b, h.Start), h.Watching), h.Able)
	b = wire.Len(wire.Int(b, h.Unheard), len(h.Accuses))
	for _, name := range h.Accuses {
		b = wire.Bytes(b, name)
	}
	return wire.Int(wire.Bool(wire.Bool(wire.Bool(b, h.Full), h.Crowded), h.Flaps), h.Standing)
}

// Decode replaces h with the heartbeat in b.
func (h *Heartbeat) Decode(b []byte) error {
	r := wire.NewReader(b)
	*h = Heartbeat{Start: r.Fixed(), Watching: r.Bool(), Able: r.Bool(), Unheard: time.Duration(r.Int())}
	for range r.Len() {
		h.Accuses = append(h.Accuses, r.Text())
	}
	h.Full, h.Crowded, h.Flaps, h.Standing = r.Bool(), r.Bool(), r.Bool(), int(r.Int())
	return r.Close()
}

// Liveness is what heartbeats have shown of a worker. Its times are those of calls of [Table.Beats].
type Liveness struct {
	Down     bool
	Since    time.Duration // when Down last changed
	Refused  bool          // it is down for certain
	Full     bool          // it is down only because its log is full, and still answers a takeover
	Crowded  bool          // it should stand by for no further tenant
	Flapping bool          // it keeps falling silent
	Standing int           // for how many tenants it stands by

	RoundTrip time.Duration // over the last window that had any
	Stalled   bool          // it is slow, and its round trips have been very long in this spell. With no traffic they may not be
	HeardAt   time.Duration // its last heartbeat
	StartedAt time.Duration // when it was last seen to have started again
	Accuses   []string
}

// beating is the table's state about all heartbeats.
type beating struct {
	partners   []*partner // in an order that depends only on the inputs
	flappingIn []string   // the domains in which they all flap

	tickAt, beatAt, stormUntil time.Duration
	queueUntil                 time.Duration
	excusedAt                  time.Duration // when this worker last had no grounds to accuse anyone
	accusing                   int           // how many partners the last heartbeats accused
	changed                    bool
}

type partner struct {
	Liveness
	name    string
	start   uint64
	ableAt  time.Duration // its last heartbeat that said Able, or when it was given the benefit of the doubt
	fullAt  time.Duration // its last that said Full
	lagging bool
	owed    bool // a heartbeat, at the next tick

	watchedAt, watchingAt time.Duration // when we last cared about it, and it about us

	losses
	*record
	lapsed       bool          // its present silence has been counted
	halted       bool          // that silence has lasted for a halt
	resumedAt    time.Duration // when it was last heard after one
	blames       bool          // it says that this worker flaps
	expectedAt   time.Duration // before this, its silence says nothing of it
	unbrokenFrom time.Duration // since when its heartbeats have all come
	returnedAt   time.Duration // when it was last heard after a silence
}

// partner needs the mutex, as do all the unexported methods here.
func (t *Table) partner(node string) *partner {
	p := t.peer(node)
	if p.partner == nil {
		p.partner = &partner{Liveness: Liveness{HeardAt: longAgo}, name: node, record: &p.record, ableAt: t.tickAt, fullAt: longAgo, watchedAt: longAgo, watchingAt: longAgo, returnedAt: longAgo, resumedAt: longAgo}
		t.partners = append(t.partners, p.partner)
	}
	return p.partner
}

func (t *Table) watched(p *partner) bool { return t.tickAt-p.watchedAt < watchFor }

func (t *Table) watch(node string) *partner {
	p := t.partner(node)
	if !t.watched(p) {
		p.ableAt, p.expectedAt, p.owed = t.tickAt, t.tickAt, true
	}
	p.watchedAt = t.tickAt
	return p
}

// Watch returns what is known of a worker, and keeps finding out.
func (t *Table) Watch(node string) Liveness {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.watch(node)
	p.Stalled = p.judge.hasStalled
	return p.Liveness
}

// Trust gives the benefit of the doubt to a worker that has just shown signs of life.
func (t *Table) Trust(node string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.watch(node)
	p.ableAt, p.Refused = t.tickAt, false
	t.judge(p)
}

// Hear takes a worker's heartbeat.
func (t *Table) Hear(node string, h Heartbeat) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, now := t.partner(node), t.tickAt
	p.owed = p.owed || now-p.HeardAt >= timing.Silence || p.start != h.Start
	if p.start != h.Start {
		// Later than anything that happened in this tick, which may have been of the earlier start.
		p.start, p.StartedAt, t.changed = h.Start, now+1, true
	}
	t.changed = t.changed || len(h.Accuses) > len(p.Accuses)
	t.heardAfterGap(p, h.Start)
	p.HeardAt, p.Accuses, p.Crowded, p.Standing, p.blames = now, h.Accuses, h.Crowded, h.Standing, h.Flaps
	if h.Watching {
		p.watchingAt = now
	}
	if h.Full {
		p.fullAt, p.Refused = now-h.Unheard, false
	}
	if h.Able {
		// Dated back, or a partner that has gone deaf would get one silence of its own and then one of ours.
		p.ableAt, p.Refused = max(p.ableAt, now-h.Unheard), false
		t.judge(p)
	}
}

// SetLagging says whether a standby has kept an answer waiting, and has stored nothing since.
func (t *Table) SetLagging(node string, lagging bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.partner(node).lagging = lagging
}

// Prompt says whether a standby can be expected to acknowledge soon.
func (t *Table) Prompt(node string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.partner(node)
	return !p.Down && !p.lagging
}

// Partners returns how many workers this one exchanges heartbeats with.
func (t *Table) Partners() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.partners)
}

// A Beat is a heartbeat that is due.
type Beat struct {
	To string
	Heartbeat
}

// Beats is the tick of the heartbeats. It returns those to send, and whether a watched partner has gone
// down, come up, restarted or accused another. start is this process's, and full says that its log is.
func (t *Table) Beats(start uint64, full bool, now time.Duration) (due []Beat, changed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	troubled := t.Has(anyTrouble)
	// A worker that was stalled, or is in trouble itself, has no grounds to accuse anyone. One whose log is
	// only full must, since a failed writer's records may be what fills it.
	excuse := now-t.tickAt > ownStall || troubled
	if t.tickAt = now; excuse {
		t.excusedAt = now
	}
	t.dropIdlePartners()
	t.noteStorm()
	for _, p := range t.partners {
		if excuse && !p.Down {
			p.ableAt, p.expectedAt = now, now
		}
		t.noteLapses(p)
		t.judge(p)
	}
	t.tickState()
	accused := t.accused()
	toAll := len(accused) > t.accusing || now >= t.beatAt
	if toAll {
		t.beatAt, t.accusing = now+timing.Heartbeat, len(accused)
		t.noteFlappingBranches()
	}
	for _, p := range t.partners {
		if toAll || p.owed {
			quiet := now - p.HeardAt
			well := !troubled && quiet < timing.Silence+t.Lag() && t.peer(p.name).reach != unconnected
			due = append(due, Beat{p.name, Heartbeat{
				Start: start, Watching: t.watched(p), Able: well && !full, Full: well && full,
				Unheard: max(quiet-timing.Heartbeat, 0), Accuses: accused, Flaps: p.Flapping,
			}})
			p.owed = false
		}
	}
	changed, t.changed = t.changed, false
	return due, changed
}

// Accused returns the partners that this worker takes for down, and whether it has no [Trouble] itself.
func (t *Table) Accused() (accused []string, able bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.accused(), !t.Has(anyTrouble)
}

func (t *Table) accused() (names []string) {
	for _, p := range t.partners {
		if p.Down && t.watched(p) {
			names = append(names, p.name)
		}
	}
	return names
}

func (t *Table) dropIdlePartners() {
	t.partners = slices.DeleteFunc(t.partners, func(p *partner) bool {
		idle := !t.watched(p) && t.tickAt-p.watchingAt > timing.Silence
		if idle {
			t.peer(p.name).partner = nil
		}
		return idle
	})
}

// noteStorm looks for many partners, in several failure domains, that are late together. No one failure
// does that. A saturated network does, and takeovers would add to its load.
func (t *Table) noteStorm() {
	var late []string
	for _, p := range t.partners {
		if !p.Down && t.watched(p) && t.tickAt-p.ableAt > 2*timing.Heartbeat {
			late = append(late, t.domainOf(p.name))
		}
	}
	if len(late) >= max(stormPartners, len(t.partners)/3) && placement.Widespread(t.domainOf(t.self), late, stormDomains) {
		t.stormUntil = t.tickAt + timing.StormSilence
		t.noteOverload()
	}
}

// CommitsQueue says that most of this worker's commits stand in a queue for so long. A long one holds up
// heartbeats too, and so is a storm however few the partners are, unless half of them are still heard.
func (t *Table) CommitsQueue(delay time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteOverload()
	if delay > timing.Heartbeat {
		t.queueUntil = t.tickAt + timing.StormSilence
	}
}

func (t *Table) judge(p *partner) {
	patience := timing.Silence
	switch {
	case p.Down:
	case t.tickAt < t.stormUntil, t.tickAt < t.queueUntil && t.tickAt-p.ableAt > patience && !t.heardOthers(p, p.ableAt):
		patience = timing.StormSilence
	default:
		patience += 2 * t.Lag()
	}
	down := p.Refused || t.tickAt-p.ableAt > patience
	p.Full = down && !p.Refused && t.tickAt-p.fullAt <= timing.Silence
	if down != p.Down {
		p.Down, p.Since = down, t.tickAt
		t.changed = t.changed || t.watched(p)
	}
}
