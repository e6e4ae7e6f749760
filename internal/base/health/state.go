package health

import (
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/timing"
)

const (
	// longestRecovery bounds a recovery whose backlog shrinks too slowly to tell from one that doesn't.
	longestRecovery = 6 * timing.Recovery
	// Requests count as queued until none has been for emptyAfter.
	emptyAfter = 2 * timing.Heartbeat
	// Refusals are one spell until there has been none for sheddingLasts. A spell of floodAfter is a flood.
	sheddingLasts, floodAfter = 2 * time.Second, timing.Promise / 2
	// overloadLasts is how long one sign of overload holds.
	overloadLasts = timing.StormSilence
)

// A State is how a worker stands to its load. Admission, repairs, loans and verdicts all go by it. The zero value is calm.
type State uint32

// Its parts. A worker can be recovering and overloaded at once: the first says what to do with the requests that wait,
// and the second to spare the links and the disks.
const (
	recovering State = 1 << iota
	backlogged
	overloaded
)

// Recovering says whether the requests that wait are a failure's backlog, which will end by itself, unlike a flood's.
func (s State) Recovering() bool { return s&recovering != 0 }

// Backlogged says whether that backlog has yet to go, and is young enough for repairs to wait for it.
func (s State) Backlogged() bool { return s&backlogged != 0 }

// Overloaded says whether commits have queued, or there has been a storm, in the last few seconds.
func (s State) Overloaded() bool { return s&overloaded != 0 }

// A pressure decides a worker's [State]. Each of its times is 0 if that has never happened.
//
// A recovery begins when a partner goes down, unless the worker is shedding anyway. It lasts for [timing.Recovery], and then until its
// queue has emptied. Only a flood ends it early. As long again passes before the next, so workers that keep failing don't make it the rule.
type pressure struct {
	recoveredAt     time.Duration // when the last recovery ended, or will unless its backlog lasts
	lingersUntil    time.Duration // the latest that it may end
	queuedUntil     time.Duration
	sheddingSince   time.Duration
	sheddingUntil   time.Duration
	flooded         bool // in this recovery
	overloadedUntil time.Duration
}

// signs are what a worker has noticed since its last tick.
type signs struct{ lost, queued, shed bool }

func (p *pressure) beginRecovery(now time.Duration) {
	if p.recoveredAt == 0 || now >= p.recoveredAt+timing.Recovery {
		p.recoveredAt, p.lingersUntil, p.flooded = now+timing.Recovery, now+longestRecovery, now < p.sheddingUntil
	}
}

func (p *pressure) tick(s signs, now time.Duration) {
	if s.queued {
		p.queuedUntil = now + emptyAfter
	}
	if s.shed {
		if now >= p.sheddingUntil {
			p.sheddingSince = now
		}
		p.sheddingUntil, p.flooded = now+sheddingLasts, p.flooded || now-p.sheddingSince >= floodAfter
	}
	if s.lost {
		p.beginRecovery(now)
	}
	p.flooded = p.flooded && now < p.sheddingUntil
	if now >= p.recoveredAt && (p.flooded || now >= p.queuedUntil) {
		p.lingersUntil = min(p.lingersUntil, now)
	}
}

func (p *pressure) stateAt(now time.Duration) (s State) {
	if now < p.lingersUntil && !p.flooded {
		s |= recovering
	}
	if now < min(p.recoveredAt, p.queuedUntil) {
		s |= backlogged
	}
	if now < p.overloadedUntil {
		s |= overloaded
	}
	return s
}

// gauges are what the request's path reads and writes of a table, with no lock.
type gauges struct {
	state        atomic.Uint32
	queued, shed atomic.Bool // since the last tick
	gateWait     atomic.Int64
}

func (t *Table) tickState() {
	lost := func(p *partner) bool { return p.Down && t.tickAt-p.Since < timing.Silence && t.watched(p) }
	t.tick(signs{slices.ContainsFunc(t.partners, lost), t.queued.Swap(false), t.shed.Swap(false)}, t.tickAt)
	t.state.Store(uint32(t.stateAt(t.tickAt)))
}

func (t *Table) noteOverload() {
	t.overloadedUntil = t.tickAt + overloadLasts
	t.state.Or(uint32(overloaded))
}

// State returns the worker's. Like the next four methods, it takes no lock.
func (t *Table) State() State { return State(t.state.Load()) }

// NoteQueue says that a request or a failover has to wait its turn.
func (t *Table) NoteQueue() { t.queued.Store(true) }

// NoteShed says that a request has been refused at a gate.
func (t *Table) NoteShed() { t.shed.Store(true) }

// NoteWait says that an open tenant's request has waited so long at a gate.
func (t *Table) NoteWait(wait time.Duration) { t.gateWait.Add(int64(wait)) }

// GateWait returns the sum of those waits.
func (t *Table) GateWait() time.Duration { return time.Duration(t.gateWait.Load()) }
