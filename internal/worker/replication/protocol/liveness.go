package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/timing"
)

const (
	heartbeatInterval = timing.Heartbeat
	silence           = timing.Silence         // a peer unheard for this long is taken for down
	stormSilence      = timing.StormSilence    // the same, while many peers are late at once
	ownStall          = 400 * time.Millisecond // a gap between ticks that shows this worker was stalled
	watchFor          = 5 * time.Second        // how long interest in a peer lasts
)

// The fewest late peers, and the fewest failure domains among them, that make a storm.
const stormPeers, stormDomains = 6, 3

// A detector guesses which peers are down. It exchanges heartbeats only with peers that it was
// lately asked about, so its cost doesn't grow with the fleet.
type detector struct {
	network  Network
	domainOf func(peer string) string
	start    uint64
	peers    []*peer
	byName   map[string]*peer

	now, beatAt, stormUntil time.Duration
	able                    bool // this worker's own disk works, and it isn't marooned
	sound                   bool // the same, even if its log is full
	accusing                int  // how many peers the last heartbeats accused
	changed                 bool
}

type peer struct {
	name      string
	start     uint64
	startedAt time.Duration // when start was last seen to change
	accuses   []string

	heardAt time.Duration // its last heartbeat
	ableAt  time.Duration // its last heartbeat that said Able, or when it was given the benefit of the doubt
	refused bool
	down    bool
	downAt  time.Duration
	late    bool // as a first standby, it has kept an answer waiting, and has stored nothing since

	watchedAt, watchingAt time.Duration // when we last cared about it, and it about us
}

// Sound says whether, as of the last tick, the worker's disk works and it isn't marooned.
func (n *Node) Sound() bool { return n.health.sound }

const longAgo = -time.Hour

func (d *detector) peer(name string) *peer {
	p := d.byName[name]
	if p == nil {
		p = &peer{name: name, heardAt: longAgo, ableAt: d.now, watchedAt: longAgo, watchingAt: longAgo}
		d.byName[name], d.peers = p, append(d.peers, p)
	}
	return p
}

func (d *detector) watched(p *peer) bool { return d.now-p.watchedAt < watchFor }

// watch returns what is known about a peer, and keeps finding out.
func (d *detector) watch(name string) *peer {
	p := d.peer(name)
	first := !d.watched(p)
	p.watchedAt = d.now
	if first {
		p.ableAt = d.now
		d.beat(p, d.accused())
	}
	return p
}

// trust gives the benefit of the doubt to a peer that has just shown signs of life.
func (d *detector) trust(name string) {
	p := d.watch(name)
	p.ableAt, p.refused = d.now, false
	d.judge(p)
}

func (d *detector) refused(name string) {
	p := d.peer(name)
	p.refused = true
	d.judge(p)
}

func (d *detector) hear(name string, h *Heartbeat) {
	p := d.peer(name)
	fresh := d.now-p.heardAt >= silence || p.start != h.Start
	if p.start != h.Start {
		// Later than anything that happened in this tick, which may have been of the earlier start.
		p.start, p.startedAt, d.changed = h.Start, d.now+1, true
	}
	d.changed = d.changed || len(h.Accuses) > len(p.accuses)
	p.heardAt, p.accuses = d.now, h.Accuses
	if h.Watching {
		p.watchingAt = d.now
	}
	if h.Able {
		// Dated back, or a peer that has gone deaf would get one silence of its own and then one of ours.
		p.ableAt, p.refused = max(p.ableAt, d.now-h.Unheard), false
		d.judge(p)
	}
	if fresh {
		d.beat(p, d.accused())
	}
}

func (d *detector) patience(p *peer) time.Duration {
	if d.now < d.stormUntil && !p.down {
		return stormSilence
	}
	return silence
}

// noteStorm looks for many peers, in several failure domains, that are late together. No one failure
// does that. A saturated network does, and takeovers would add to its load.
func (d *detector) noteStorm() {
	var late []string
	for _, p := range d.peers {
		if !p.down && d.watched(p) && d.now-p.ableAt > 2*heartbeatInterval {
			late = append(late, d.domainOf(p.name))
		}
	}
	if len(late) >= max(stormPeers, len(d.peers)/3) && health.Domains(late) >= stormDomains {
		d.stormUntil = d.now + stormSilence
	}
}

func (d *detector) judge(p *peer) {
	if down := p.refused || d.now-p.ableAt > d.patience(p); down != p.down {
		p.down, p.downAt = down, d.now
		d.changed = d.changed || d.watched(p)
	}
}

// tick sends heartbeats, and says whether a watched peer has gone down, come up, restarted or
// accused another.
func (d *detector) tick(now time.Duration, sound, full bool) (changed bool) {
	// A worker that was stalled, or is unsound itself, has no grounds to accuse anyone. One whose log is
	// only full must, since a failed writer's records may be what fills it.
	excuse := now-d.now > ownStall || !sound
	d.now, d.able, d.sound = now, sound && !full, sound
	d.peers = slices.DeleteFunc(d.peers, func(p *peer) bool {
		idle := !d.watched(p) && now-p.watchingAt > silence
		if idle {
			delete(d.byName, p.name)
		}
		return idle
	})
	d.noteStorm()
	for _, p := range d.peers {
		if excuse && !p.down {
			p.ableAt = now
		}
		d.judge(p)
	}
	if accused := d.accused(); len(accused) > d.accusing || now >= d.beatAt {
		d.beatAt, d.accusing = now+heartbeatInterval, len(accused)
		for _, p := range d.peers {
			d.beat(p, accused)
		}
	}
	changed, d.changed = d.changed, false
	return changed
}

func (d *detector) accused() (names []string) {
	for _, p := range d.peers {
		if p.down && d.watched(p) {
			names = append(names, p.name)
		}
	}
	return names
}

func (d *detector) beat(p *peer, accused []string) {
	able := d.able && d.now-p.heardAt < silence
	overdue := max(d.now-p.heardAt-heartbeatInterval, 0)
	d.network.Beat(p.name, Heartbeat{Start: d.start, Watching: d.watched(p), Able: able, Unheard: overdue, Accuses: accused})
}
